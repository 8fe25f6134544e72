# 110. A member could pay and write for a housemate, by a backup that they had made up
**State:** fixed.

## How it showed
In a review. A member sealed a file with her own seed, with a housemate's payments and texts in it, and gave it to `POST /v1/backup` under her own PIN. The handset took them for the housemate's. It holds every key of the household,
so it would sign and send whatever was pending among them, though a PIN is to keep a housemate out. The payments were taken only if the handset had made none and had no sales.

A later review found that a backup could also move or delete another member's sent text, by giving that text's id to one of its own. It took a made-up backup, or an honest one from a client that counts its ids.

## Cause
Two fixes met. A backup opens with the seeds of whoever sealed it ([bug 15](15-backups-that-no-longer-open.md)), and a handset in use takes one ([bug 16](16-an-old-backup-replaces-a-newer-disk.md)). Nothing tied a row to a seed.

Clients, the feed and the table of places name a sent text by its id alone. Writing a text kept the ids apart, but adding a backup did not.

## Fix
A member's part of the file gives only that member's texts. The rest speaks only for those who sealed it, and for whoever is restoring it by their own PIN or words (`keep_vouched` in `crates/node/src/rows.rs`).

- Anyone else's texts and wallet rows are left out, and the answer names each such member of the household. If one of them has not left, the whole wallet and till are left out, so that they can still restore it.
- The desk's rows are taken only on the word of the member whose PIN guards the desk.
- So is the mark on amendments that are withheld. Where it is left out, so are those amendments, which must not be passed on.
- A mark that a request was overtaken is taken only with that request's payment.
- A notice is taken only if the steward's signature on it is sound.

No two texts on a disk share an id (`claim_id` in `crates/post/src/store.rs`).
- A backup's text whose id is taken gets a new one, and keeps its place and its words. The disk's own text never changes its id. A later restore knows the text by its life, its time and its words, so it is not added twice.
- A backup gives a place in the conversation only to those of its texts that the disk will hold.
- A handset parts, as it starts, any two texts that an earlier version left under one id. The ids of a member whose key is away stay taken.
- A sent text's place follows only the texts that its own writer received. While mending the above, its author found that a housemate could move it with no id at all, by a backup that reordered their own inbox.

Naming each text by its writer, its recipient and its id was weighed. That would have changed the API, the feed's rows and the table of places, and left every client to tell two texts apart.

## Tests
In `crates/daemon/tests/upgrade.rs`, `a_housemate_cannot_pay_or_write_for_another_by_a_backup…` is the first case, and `a_backup_does_not_speak_for_one_who_has_left…` and `a_made_up_backup_plants_nothing…` are from the review.
`a_made_up_backup_plants_no_mark…` failed before the two marks were checked. `a_members_part_of_a_backup_holds_nobody_elses_texts` is in `secrets.rs`.

`a_made_up_backup_moves_no_text_of_a_housemates…` in `upgrade.rs` was expected to fail. It had demanded that the table of places hold one row, and now that the housemate's row is unchanged, since the backup's text is kept with a row of its own.
The six tests in `crates/post/tests/hostile/ids.rs` each fail without the fix.

## Cost
A backup that was made after a housemate had left gives their own texts and payments back only with their words or PIN. A backup no longer brings back the notices of a former steward.
A member who restores a file that somebody else has made up still vouches for what it says in their own name, as `docs/members.md` warns.
A client that counts its ids can find one of its texts under another id after a restore, and a repeat of that request is then refused. No format has changed.

## Review
A second reader broke the first fix four ways, each with a test that failed.
It trusted rows in the name of one who had left, whose key the handset still holds. It looked for owners in six tables only, so a housemate's statements, deliveries and guards against a second refund could be made up;
now every table of the wallet counts, by the member with whom its keys begin. It took the desk's rows from anyone. And it showed a made-up notice as the steward's.
By reading, it also left out an honest member's whole wallet if the handset had rows of [an earlier owner](102-a-used-handset.md), who could never restore it. Those rows alone are left out now.
The helper that opens a backup in `secrets.rs` now names each seed's member, and its tests demand what they did before.

A third reader checked each table, of today and of c985e28, for rows that an honest restore would lose, by reading. Every wallet key that counts does begin with its owner, and a member of the household whose rows are left out is named.
What goes without a word is a former steward's notices, an earlier owner's rows, and the desk's rows if its holder neither sealed nor restores the backup. It held that on a blank handset the holder has always given their words, which was [bug 118](118-a-housemate-at-the-desk.md).
