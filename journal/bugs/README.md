# Bugs

A review of `c985e28` found bugs 1 to 63. The later ones were found while those were mended, and some were caused by a fix. No bug has the number 162. Each file says how the bug showed, its cause,
its fix, its tests, what the fix cost and what is left. [known-issues.md](../../docs/known-issues.md) lists what is open today. The states below 800 are those at `d44d5b49`.

| bug | what happened | state |
|---|---|---|
| [1](01-forgetful-wards.md) | Three wiped or restored relays woke on each other's word, and a completed payment was spent again | partly fixed; the rest is argued to be impossible |
| [2](02-two-faulty-witnesses.md) | With two faulty witnesses, one number could be certified twice | fixed |
| [3](03-request-paid-twice.md) | A request that came back with an old backup was paid twice | fixed |
| [4](04-backup-of-another-exchange.md) | A backup of another exchange was accepted, and paid and wrote to the wrong members | partly fixed |
| [5](05-old-disk-pays-again.md) | A lost handset came back, and made a payment that its replacement had released | partly fixed; the rest is argued to be impossible |
| [6](06-refunded-twice.md) | A taking was refunded twice | fixed |
| [7](07-stolen-keys.md) | A stolen key spent the whole limit after the account had been moved | fixed |
| [8](08-dodged-curbs.md) | A freeze that the desk called in force was beaten by restarts, or by one liar | fixed |
| [9](09-pay-fails-and-pays.md) | `harrow pay --wait` failed with no id, and the payment was made | fixed |
| [10](10-an-id-after-a-restore.md) | A client that repeated a payment's id after a restore paid twice | partly fixed; the rest is argued to be impossible |
| [11](11-a-sound-disk-is-thrown-away.md) | A sound database was called damaged, and the handset started empty or crashed at every start | fixed |
| [12](12-a-flipped-bit-empties-a-handset.md) | One flipped bit emptied a handset in silence, or undid its last commit | fixed |
| [13](13-forked-charter.md) | A recovered desk signed a second amendment under a used number, and the charter forked | fixed |
| [14](14-guest-finishes-and-does-not-deliver.md) | A guest finished a lost handset's payment, and the payee never got it | fixed |
| [15](15-backups-that-no-longer-open.md) | No backup opened once a housemate had left, or after a move to a new key | fixed |
| [16](16-an-old-backup-replaces-a-newer-disk.md) | An old backup replaced a newer, sound database with no warning | fixed |
| [17](17-retries-use-up-an-account.md) | An honest handset's retries used up its witnesses' votes, and stopped its account for good | fixed |
| [18](18-recovery-needs-a-housemate.md) | A member who shared a handset could not recover without every housemate's words | fixed |
| [19](19-closed-evidence.md) | After a closing, a recovered handset could not finish a half-done payment | fixed |
| [20](20-abandoned-payments.md) | A payer's abandoned payment left its payee unchecked for ever, and blocked the payee's own payments | partly fixed; a cure for the rest was built and undone |
| [21](21-unspendable-takings.md) | Certificates in hand could not be spent while the ward that paid them was down | fixed |
| [22](22-an-old-copy-splits-five-witnesses.md) | With two relays dead, an old copy of a handset split the other five, and could neither pay nor release | fixed |
| [23](23-lapsed-with-no-outcome.md) | A pending payment lapsed with no outcome, even while its payee held the certificate | partly fixed; the rest is argued to be impossible |
| [24](24-recovery-with-a-retired-key.md) | A moved account that was recovered under an older charter was silent, with no word of why | fixed |
| [25](25-locked-out-desk.md) | The desk could never sign again, and so could not replace a dead relay | fixed |
| [26](26-clashing-names.md) | One cheat halted a ward with two batches of one name, and a long list of locks was cut short | fixed |
| [27](27-a-thief-locks-an-account.md) | A thief could lock an account for good, even under a new key | partly fixed |
| [28](28-wrong-clocks-at-witnesses.md) | A witness whose clock was a day ahead did not vote, and one that had signed a closing under a false date signed no other | fixed, but for two kinds of false closing, for which no fix was tried |
| [29](29-payee-who-leaves.md) | A payment or a text to a member who then left stayed pending for ever | partly fixed. For a payee who is gone and has not left, no rule can end the payment, and an attempt to close the payer's books failed |
| [30](30-till-with-a-wrong-clock.md) | A till with a wrong clock never showed a paid sale as paid, or took an old payment for a new sale | partly fixed; the rest is argued to be impossible |
| [31](31-paid-sale-turns-cancelled.md) | A paid sale turned to "Cancelled, not paid" after 40 days | fixed |
| [32](32-late-links.md) | A paid sale showed as unpaid for days, while its link waited for the relays to rest | fixed |
| [33](33-stale-balances.md) | A stale balance was shown as checked | partly fixed; the rest is argued to be impossible |
| [34](34-covered-payment-refused.md) | A payment that the checked balance covered was refused | fixed |
| [35](35-hidden-certificate.md) | A till gave a receipt for a payment that it never counted | fixed |
| [36](36-partial-audits.md) | An audit that had not heard everything accused an honest member, or said that all was in order | fixed |
| [37](37-texts-in-the-clocks-order.md) | After a clock went back, the page showed texts out of order, or hid a new one | fixed |
| [38](38-texts-from-old-backups.md) | A text came twice after a very old backup, or out of order after a blank handset and then a backup | fixed |
| [39](39-wrong-words.md) | Some answers used the wrong word, or did what they had refused | fixed |
| [40](40-dates-apart.md) | Relays whose dates parted by 64 s never talked again | fixed |
| [41](41-never-reached.md) | A handset that could send was never reached | fixed |
| [42](42-no-route-after-a-fade.md) | After a deep fade, or with a hopeful survey, a relay or a handset had no route for days | fixed |
| [43](43-stale-charter.md) | A replaced handset that started out of reach kept its old charter, and a conversation stopped both ways | fixed |
| [44](44-held-in-a-quiet-square.md) | On one channel, a payer who never left the square was held for five hours as if gone home | fixed |
| [45](45-failing-swarm-seeds.md) | Other seeds of the swarm failed | partly fixed |
| [46](46-duty-after-a-step.md) | Setting a running node's clock forward broke the duty cycle | fixed |
| [47](47-a-full-disk-outlasts-its-cure.md) | The till went on failing after a full disk had room again, and a start on a full disk exited | fixed |
| [48](48-replays.md) | An outsider cut the valley for days with half a minute of faint replays | fixed |
| [49](49-false-links.md) | Two forged frames from any member cut a village off for a day | partly fixed |
| [50](50-pages-that-stay-unlocked.md) | The steward's pages never locked, and a member's came back unlocked | fixed |
| [51](51-handover-in-anothers-name.md) | Anyone could make a handover slip in another member's name | fixed |
| [52](52-names-that-look-alike.md) | Names that look the same were admitted, so a swapped pay code could show the right payee | fixed |
| [53](53-silent-connections.md) | Silent connections stopped the pages and the command line | fixed |
| [54](54-admitted-weaknesses.md) | A housemate could set another's first PIN, a retired steward's key misled a node, a forged line held a payment, and the phone's link is plain HTTP | partly fixed |
| [55](55-slow-summaries.md) | An answer between wards that came late never counted, and was asked for again without end | fixed |
| [56](56-backlogs.md) | The ledger's parcels starved the texts, and a text that had only waited its turn was dropped | fixed |
| [57](57-unused-reserve.md) | A jammed relay left a fifth of its hour unused | fixed |
| [58](58-jams.md) | A bad market day took two days to clear, and had not cleared after five when ordinary days followed | partly fixed |
| [59](59-flaky-tests.md) | Tests failed now and then on a busy machine | partly fixed |
| [60](60-stories-that-needed-luck.md) | Nine of the mesh's stories passed only on their own 40 seeds | fixed |
| [61](61-ci-and-a-full-disk.md) | CI could fail for reasons that had nothing to do with the change | fixed |
| [62](62-blind-spots.md) | The checks missed things, and some fault tests had been eased | fixed |
| [63](63-false-statements.md) | The documents said things that were false | fixed |
| [64](64-slow-check-on-a-leaver.md) | The check on a member who was leaving waited half an hour after the ward had come to rest | fixed |
| [65](65-refused-comes-back-released.md) | A refused payment in a backup older than the closed books came back as released | fixed |
| [66](66-four-dead-relays.md) | A ward with four relays dead could never be mended | fixed |
| [67](67-takings-during-a-full-disk.md) | After a full disk had room again, the payments made meanwhile were left out of the day's total | fixed |
| [68](68-late-frames-drag-the-date-back.md) | Relays that handled frames late dragged the valley's date back by minutes | fixed |
| [69](69-one-channel.md) | A market day on one channel leaves payments and thousands of texts waiting at its scenario's end | partly fixed |
| [70](70-a-batch-too-long.md) | A padded batch left a certificate too long for a parcel, and no witness that lacked it could wake | fixed |
| [71](71-nameless-payer.md) | A newcomer's payment was listed with no payer's name, until the payee's handset heard of the admission | fixed |
| [72](72-overtaken-by-an-earlier-text.md) | A text was called overtaken, and never sent, though the texts that overtook it were written earlier | impossible |
| [73](73-a-repeat-after-leaving.md) | A text's request that was repeated after its recipient had left was refused, though the text had been delivered | fixed |
| [74](74-deleted-text-in-the-feed.md) | A deleted text stayed readable in the feed, if a backup that held it had been added | fixed |
| [75](75-an-upgrade-empties-the-feed.md) | An upgrade, or a repair that lost nothing else, emptied the feed and numbered it from 1 again | fixed |
| [76](76-released-unasked.md) | A payment that nobody cancelled was shown as released, just as one that was | fixed |
| [77](77-paid-sales-left-unpaid.md) | A sale that was paid stayed unpaid after a restore, or after its payer's handset was lost | fixed |
| [78](78-a-sale-in-a-late-backup.md) | A paid sale stayed unpaid, when its backup was added on a handset whose clock was behind | fixed |
| [79](79-a-deleted-text-that-stays.md) | An unconfirmed text to a member who had left was said to be deleted, and stayed | fixed |
| [80](80-lone-refusals.md) | Each refused or released payment took a tour of its own, so a dry ward drained slowly | fixed |
| [81](81-needless-inquiries.md) | Inquiries were made needlessly, and made again while their ballot only waited for its tour | fixed |
| [82](82-wandering-handsets.md) | Handsets whose keeper was dead moved to and fro for ever, and word of their moves jammed the relay that was left | fixed |
| [83](83-a-village-taken-for-a-market.md) | A payment that was finished from home crossed a jam three times before its payee had it | fixed |
| [84](84-parked-acks.md) | An ack for a handset at a small market was parked for three hours, and again at each try | fixed |
| [85](85-routine-scrubs.md) | A routine scrub showed a checked balance as unchecked, and its handset as unsettled | fixed |
| [86](86-overwritten-files.md) | A command that saves a named file overwrote a database, keys or a charter | fixed |
| [87](87-a-refund-of-nothing.md) | A refund of nothing used up a taking's one refund | fixed |
| [88](88-two-backups-out-of-order.md) | Restoring an older backup and then a newer one misordered the inbox | fixed |
| [89](89-a-false-first-handset.md) | A payment was released unasked on a handset that had falsely been called the household's first | impossible |
| [90](90-forged-summaries.md) | One liar that forged senders could pass an old backup as current | fixed |
| [91](91-passed-payment-paid-twice.md) | A payment that a later one had passed could be paid twice | fixed |
| [92](92-slow-walk-after-a-restore.md) | A restored handset took hours to pay again | fixed |
| [93](93-a-backup-from-before-a-move.md) | A backup from before a move to a new key was called another household's by a handset in use | fixed |
| [94](94-a-late-frame-and-the-duty-budget.md) | A frame that left late let a radio exceed its duty budget | fixed |
| [95](95-a-copy-of-a-blank-handset.md) | A blank handset paid a request again that a copy of its disk had paid | partly fixed; the rest is argued to be impossible |
| [96](96-restarted-market-day.md) | A market day on which every handset had restarted jammed | fixed |
| [97](97-a-limit-taken-back.md) | A limit that the desk took back left the steward's own account stuck | fixed |
| [98](98-a-chain-that-was-never-answered.md) | A handset that had chained its payments was never told how the first had been settled, and hung | fixed |
| [99](99-released-and-then-paid.md) | A request that one backup showed as released was paid by a later one | fixed |
| [100](100-overtaken-by-an-older-backup.md) | After two backups, a recipient turned down a sound text as overtaken | fixed |
| [101](101-a-backup-empties-the-archive.md) | Adding a backup took texts out of the archive, and doubled the inbox's numbers | fixed |
| [102](102-a-used-handset.md) | A used handset showed its last owner's texts to whoever was recovered on it | fixed |
| [103](103-a-charter-given-twice.md) | A household that each gave the charter could never finish recovering | fixed |
| [104](104-a-sale-with-no-key.md) | A sale stopped a handset from which the seller's key had been taken | fixed |
| [105](105-false-leases.md) | A replacement's lease was renewed by cut-off witnesses, by late answers, and whatever the lost handset had paid | fixed |
| [106](106-a-certificate-that-only-its-payee-holds.md) | A completed payment that no live witness held was missing from the audit, which then accused its payee | fixed |
| [107](107-slow-queues-in-small-valleys.md) | In a small valley a queue that took hours raised no jam, and texts stayed parked after it | fixed |
| [108](108-replays-and-the-time.md) | Replayed frames had restarted relays spend their first airtime on asking the time | fixed |
| [109](109-part-of-a-payment.md) | A checked balance counted part of a payment | fixed |
| [110](110-a-made-up-backup.md) | A member could pay and write for a housemate, by a backup that they had made up | fixed |
| [111](111-a-crash-counts-as-a-wrong-pin.md) | Five crashes in the middle of unlocking made a member wait, as if their PIN had been wrong | fixed |
| [112](112-a-stamp-ahead-of-the-date.md) | A chain whose first order was settled unheard waited until the date caught up with its stamp | fixed |
| [113](113-copies-of-what-has-arrived.md) | Relays spent the night on texts that had already arrived, and handed texts out after the market had closed | partly fixed |
| [114](114-batches-over-a-frame.md) | A chain of orders took a market's batch over one frame | fixed |
| [115](115-waits-on-a-date-that-went-back.md) | Three more waits lasted until a date that had gone back caught up | fixed |
| [116](116-a-number-names-another-text.md) | A restored backup gave its texts numbers that had named others, so a repeated delete removed another text | fixed |
| [117](117-replaced-stall-jams-the-market.md) | A replaced handset at the busiest stall jammed every market day | partly fixed; the rest is argued to be impossible |
| [118](118-a-housemate-at-the-desk.md) | A housemate who recovered the steward's handset first could work the steward's desk | fixed |
| [119](119-the-days-refunds-by-the-wrong-clock.md) | After a till's clock had been changed, the day's total took off the wrong refunds, and its export had the wrong day | fixed |
| [120](120-an-amendment-behind-a-rival.md) | A withheld amendment came back with a backup, and applied to another member | fixed |
| [121](121-a-repair-gives-up-a-text.md) | After a repair that lost nothing, a waiting text was given up as overtaken | fixed |
| [122](122-a-move-cuts-off-the-household.md) | Moving a shared handset's first member to a new key cut off every housemate | fixed |
| [123](123-words-that-wait-for-themselves.md) | A steward who moved their own account and then signed again could never enter their words | fixed |
| [124](124-a-taking-dated-ahead.md) | A taking that came while the valley's date was ahead counted in the total of every day until that date | fixed, but for one more day |
| [125](125-rot-in-a-running-node.md) | A bit that rotted while a node was running got a sound checksum, and changed a sum or a text | fixed |
| [126](126-the-stewards-own-move.md) | A steward who entered their words soon after their own move was cut off for good | fixed, but a retired key can write its first texts to a neighbour who missed the move |
| [127](127-a-notice-that-never-left.md) | A notice that had not left the desk was dropped at a restart, and listed as sent | fixed, unless the desk's key is changed meanwhile |
| [128](128-handsets-of-the-earlier-version.md) | After the relays were upgraded, handsets that were not could neither pay nor write, and the guide did not say so | partly fixed |
| [129](129-a-payer-who-never-returns.md) | A payee never got the certificate if the payer's handset died for good, and showed a stale balance as checked | fixed, but for the wait until a reminder comes |
| [130](130-a-leaver-who-is-brought-back.md) | A member who was brought back never got a payment that had ended as unreceipted | fixed |
| [131](131-a-guest-refunds-again.md) | A taking was refunded twice, once by a guest that had been given a backup | fixed |
| [132](132-a-backup-drops-a-link.md) | Adding a backup threw away a sale link that the till had acknowledged | fixed |
| [133](133-a-housemates-sale-is-forgotten.md) | A full till forgot a housemate's newest sale, and not its own oldest | fixed |
| [134](134-closed-takings-counted-twice.md) | After a closing of an earlier midnight, a checked balance counted closed takings twice | fixed, but for two cases at a replaced till that an earlier version can leave behind. Mends were weighed, and not built |
| [135](135-a-split-standing-at-the-upgrade.md) | A split that was standing at the upgrade from c985e28 stopped the account, even under a new key | fixed |
| [136](136-behind-an-added-relay.md) | A relay or a handset whose only way out was an added relay never learnt of that relay | partly fixed |
| [137](137-notices-with-a-dead-keeper.md) | A village's notices reached nobody while its keeper was dead | fixed, but a handset can miss every broadcast |
| [138](138-a-leaving-in-force-too-soon.md) | A leaving was shown as in force while another ward could still pay the member | fixed |
| [139](139-refused-on-old-terms.md) | A handset that had missed a higher limit refused every payment that needed it, for good | partly fixed |
| [140](140-the-link-of-a-dead-order.md) | A payment from a replacement handset turned the wrong sale green, by the link of a lost handset's order | fixed |
| [141](141-a-twins-payment-to-itself.md) | With two handsets on one key, one showed a checked balance that the account had never had | partly fixed; the rest is bug 33 |
| [142](142-a-forgotten-prevote.md) | A witness on an old disk forgot a prevote that a freeze or a move had overtaken, and three such gave two certificates | fixed |
| [143](143-acks-that-spoil-each-other.md) | With under eight channels, the handsets that one frame was for spoilt each other's acks | open; a fix was built and undone |
| [144](144-a-modem-that-restarts-unseen.md) | A modem that restarted and was retuned within a minute kept its default power and delays | fixed |
| [145](145-a-housemate-takes-a-refunds-id.md) | A housemate's payment under a refund's id blocked the refund, and was shown as it | fixed |
| [146](146-a-sale-lapses-by-the-wrong-clock.md) | A sale ten minutes old was shown as cancelled once the till's clock was put right | fixed, except while the till has no date |
| [147](147-a-text-that-fails-with-no-id.md) | `harrow text` and `harrow sell` failed with no id, so that trying again did the thing twice | fixed |
| [148](148-a-copy-in-two-wards.md) | Reviving one ward with a survivor's database let a neighbouring ward certify a number twice | fixed |
| [149](149-a-lost-page-of-amendments.md) | A ruined page of amendments made a handset's repair drop its sound texts, takings and payments | fixed |
| [150](150-a-command-that-cannot-write-its-answer.md) | `harrow pay` failed when it could not write its answer, so that trying again paid twice | fixed |
| [151](151-a-notice-by-the-wrong-clock.md) | A handset whose clock was over two days ahead never showed the steward's notices | fixed |
| [152](152-clients-starve-the-radio.md) | Clients who never paused kept a node's radio from its timeouts, and payments stayed pending | fixed |
| [153](153-a-refusal-with-status-zero.md) | `harrow pay --wait` exited with status 0 though the payment was refused | fixed |
| [154](154-json-that-alters-a-text.md) | `--json` put spaces in place of some characters of a text | fixed |
| [155](155-an-old-mark-looks-like-a-challenge.md) | A marked payment that is pending at the upgrade can leave its sale at "Cannot tell if it is paid" | open |
| [156](156-stamped-before-the-date-came.md) | A payment keyed in just after a start with a wrong clock was left out of the payee's total for the day | partly fixed |
| [157](157-new-spending-against-old-takings.md) | A payment that the account always covered was refused, after money was taken and spent between a handset and a guest | fixed |
| [158](158-a-receipt-for-a-second-order.md) | A payee gave a receipt for a payment that it did not store, after a ward had lost its records | fixed |
| [159](159-a-ward-behind-its-payer.md) | After a ward had gone on from a survivor's disk, a payer whose payments it had missed could never pay again | partly fixed |
| [160](160-rows-beyond-the-charter.md) | After a disk had lost amendments, an audit crashed the desk, and the till's page failed | fixed |
| [161](161-a-full-filter-for-life.md) | If `c985e28` had ever closed the books, a new payment on a blank handset lapsed at a restart | partly fixed |
| [163](163-a-backup-hands-over-to-a-lost-key.md) | A backup could hand the stewardship over to a key that was lost with the handset | fixed |
| [164](164-a-backup-given-too-early.md) | `harrow recover --backup` dropped the backup in silence if a housemate had yet to enter their words | fixed |
| [165](165-wiped-before-the-upgrade.md) | The upgrade takes a relay that was wiped under `c985e28`, and had not caught up, for one that remembers | open |
| [166](166-a-payment-that-is-not-listed-yet.md) | A payment that waited for the terms was not listed, so the page gave no warning of a second | partly fixed |
| [167](167-copies-from-another-ward.md) | A member who had been brought back never got a later payment whose payer's handset had died | fixed |
| [168](168-all-relays-lose-the-date.md) | After every relay had lost the date, handsets that ran on were cut off for hours | partly fixed |
| [169](169-laps-of-earlier-days.md) | After days without a quorum, a handset's question for a statement went unanswered for hours more | fixed |
| [170](170-seals-that-come-too-late.md) | A plain market day collapsed in a valley whose market hears only three relays well | partly fixed |
| [171](171-a-reserve-too-small.md) | A relay with a backlog of texts starved a payment on a slow link | fixed |
| [172](172-an-old-disk-among-busy-relays.md) | A disk that is put back by hand shows its old balance, as unchecked, for hours while relays are busy | fixed, but for a late ack |
| [173](173-notices-after-the-date-went-back.md) | After the relays' date had gone back, a handset that held 20 notices dropped every new one | fixed |
| [174](174-a-certificate-during-a-revival.md) | A ward stayed halted after its keepers had revived it, if a missed certificate turned up meanwhile | open; doing the steps again cures it |

## Since 0.4.0

Not every number is used.

| bug | what happened | state |
|---|---|---|
| [175](175-migrations-read-live-types.md) | Old migrations read the live types | fixed |
| [176](176-a-checkpoint-names-a-stranger.md) | A checkpoint that named a newcomer crashed a relay, a desk or an audit | fixed |
| [177](177-a-double-spend-was-forgotten.md) | Audits were clean again five days after a double spend | fixed |
| [178](178-a-replayed-question-lifts-a-freeze.md) | A replayed question lifted a freeze after a restart | fixed |
| [179](179-a-wiped-witness-lacks-a-freeze.md) | A wiped witness voted without a freeze that its peers held ahead of the log | fixed where three peers hold the curb |
| [180](180-short-digests.md) | A checked balance lacked a payment when 16-bit digests happened to agree | fixed |
| [181](181-a-cut-was-cut-short.md) | A till with an older charter counted a taking twice, and called the balance checked | fixed |
| [182](182-checked-by-half-the-evidence.md) | One liar had an old backup called checked | fixed |
| [183](183-a-digest-was-taken-on-trust.md) | After a backup was added, new takings passed for missed ones | fixed |
| [184](184-open-payments-were-cut-short.md) | Over 32 half-done payments stopped every balance check in another ward | fixed |
| [185](185-a-new-taking-could-not-be-added.md) | A checked balance could not be spent while the paying ward was down | fixed |
| [186](186-a-base-behind-the-archive.md) | A till that had archived past a bypass refused every later base | fixed |
| [187](187-a-checked-balance-can-be-behind.md) | A checked balance can be behind | open |
| [188](188-a-lost-check-waits-for-idle-relays.md) | A balance stays unchecked for hours if the first three tries of its check are lost | fixed |
| [200](200-waking-peers-were-trusted.md) | Three relays on old images woke on each other's word, and a number was spent twice | partly fixed |
| [201](201-three-forgotten-votes.md) | Three forgotten votes could be made up to a certificate | partly fixed |
| [202](202-awake-with-a-forgotten-vote.md) | A witness that was awake went on voting after it had met a vote that it had forgotten | fixed |
| [203](203-at-rest-despite-a-doubt.md) | A wiped witness called an account at rest, though it may have voted for a payment of it | fixed |
| [204](204-caught-up-on-peers-that-lack-it.md) | Relays that were wiped in haste caught up on each other, without the old certificates | partly fixed |
| [205](205-a-blank-handset-after-a-revival.md) | After a revival, a blank handset spent a number that the ward knew to be used | fixed where the ward holds a later certificate of the account's |
| [206](206-a-halted-ward-kept-quiet.md) | The desk said *Ready for market* for half an hour after a ward had halted | fixed |
| [207](207-a-replaced-relay-said-it-was-well.md) | A replaced relay that ran on its retired key said that it was well | fixed |
| [208](208-replaced-while-a-peer-catches-up.md) | The desk replaces a relay while a wiped one of its ward is catching up | partly fixed |
| [209](209-a-successor-was-the-sixth.md) | Doing what a waiting ward advised spent a completed payment twice | fixed |
| [210](210-a-revived-ward-halted-again.md) | A revived ward halted again when a missed payment came back | fixed |
| [211](211-three-wipes-started-in-turn.md) | Three forgotten votes were made up to a certificate if the third wiped relay started late | fixed where the late signer has heard one of the three start |
| [212](212-one-dead-link-and-a-power-cut.md) | One dead relay and a power cut halt a ward, where that relay was the only link to another | partly fixed |
| [213](213-one-wipe-sheds-an-early-freeze.md) | A wiped relay votes without an early freeze that two peers hold, or blames sound peers where more do | fixed |
| [220](220-a-release-before-the-terms.md) | A release got 404 while its payment waited for its terms, and the payment was made | fixed |
| [221](221-held-requests.md) | A handset guessed whether a pending payment was still wanted | fixed |
| [222](222-a-repeated-id.md) | A repeated id was paid again after a restore | partly fixed |
| [223](223-history-out-of-reach.md) | An old backup's payment lapsed while its history was only out of reach | fixed |
| [224](224-a-late-backup-pays.md) | A backup that was added after a blank recovery made a payment that the page had called released | fixed |
| [225](225-a-text-sent-twice.md) | A text was sent twice after a reload or a restore | fixed, the rest by [356](356-a-repeated-text-with-no-start.md) |
| [226](226-payments-from-another-handset.md) | The pages misread payments that another handset had made | fixed |
| [240](240-one-payment-two-sales.md) | One payment paid a sale at each of two tills (bugs 30 and 117, K9) | partly fixed |
| [241](241-a-sale-waits-for-a-dead-link.md) | A paid sale stayed at "Cannot tell" for want of its link (K10, bug 155) | fixed |
| [242](242-a-refund-in-no-day.md) | A refund that was pending at End the day was in no day (TI1, RE1) | fixed |
| [243](243-an-ended-day-changed.md) | An ended day took in later payments, and its export was not its screen (TI2, TI3, TI11) | fixed |
| [244](244-a-backup-reopened-a-day.md) | Adding a backup put an ended day back into Today (RE2) | fixed |
| [245](245-a-refunded-part-paid-a-sale.md) | A part that had been refunded counted towards a sale (TI4, TI5, TI6) | fixed |
| [246](246-two-days-ended.md) | Trying End the day again ended two days (TI10) | fixed |
| [247](247-a-late-taking-in-no-day.md) | A payment made while the till was off, or under a wrong clock, was in no day's total (K11) | fixed |
| [248](248-a-forgotten-refund-not-shown.md) | A recovered till did not show its earlier refund | fixed |
| [249](249-a-hidden-search.md) | A hidden search hid the new day's payments, and smaller faults of the till (TI7, TI11) | fixed |
| [250](250-the-till-showed-too-much.md) | A sell-only phone read notes and other days, and a till that was left opened everything (TI8, TI9) | fixed |
| [265](265-opening-balance-to-another.md) | One member's opening balance went to another | fixed |
| [266](266-opening-balance-stranded.md) | An opening balance was stranded for good | fixed |
| [267](267-handover-loses-the-list.md) | A handover lost the list of those yet to join | fixed |
| [268](268-renamed-then-moved.md) | A corrected name locked a member out after a move to a new key | fixed |
| [269](269-changes-miss-a-name.md) | A client's copy of the texts kept a corrected name | fixed |
| [270](270-names-compared-as-text.md) | Commands compared names as text | fixed |
| [271](271-alike-names-at-once.md) | Two requests at once could give names that look alike | fixed |
| [272](272-left-and-not-told.md) | A member who had left seemed able to spend | fixed |
| [273](273-stale-members-pages.md) | The members' pages did not follow a change into force | fixed |
| [274](274-members-sheet-misses-zero.md) | The sheet of members did not sum to zero | fixed |
| [275](275-listed-limit-stays.md) | A listed person's limit stayed in a newcomer's form | fixed |
| [276](276-one-tap-handover.md) | *Name a deputy* led to a handover in one tap | fixed |
| [277](277-words-bring-back-no-desk.md) | The words did not bring back a steward's key | fixed |
| [278](278-frozen-deputy-takes-over.md) | A frozen deputy's handset took the stewardship | fixed |
| [279](279-payment-on-a-retired-key.md) | A payment on a retired key stayed pending | fixed |
| [290](290-audits-on-a-desk-that-lags.md) | An audit judged by an old charter, a flat clock or an old list of leavers | fixed |
| [291](291-audits-lost-or-mistaken.md) | A kept audit was overwritten, given as new, or stopped its handset | fixed |
| [292](292-an-audit-of-foreign-folders.md) | `harrow audit` counted another exchange's relays as witnesses | fixed |
| [293](293-a-tipped-sale-called-unpaid.md) | A sale that was paid in parts or with a tip was called unpaid | fixed |
| [294](294-a-reassigned-debt-passes-the-limit.md) | A reassigned opening debt could be larger than its member's limit | fixed |
| [295](295-the-opening-column-again.md) | A sheet's opening balance was still taken for the closing one | fixed |
| [296](296-a-reassignment-that-others-miss.md) | A reassigned opening balance left a checked balance and a finished audit wrong | fixed |
| [297](297-a-housemate-left-with-no-pin.md) | Mending two damaged files left a housemate with no PIN | fixed |
| [298](298-a-line-that-hangs-one-way.md) | A modem's line that took no commands was not reopened while it heard traffic | fixed |
| [300](300-a-date-as-a-limit.md) | A date in a workbook became a limit of 46519.00 | fixed |
| [301](301-a-stray-quote.md) | A stray quote dropped members from a sheet | fixed |
| [302](302-a-guessed-encoding.md) | A guessed encoding garbled names and pound signs | fixed |
| [303](303-a-hidden-worksheet.md) | A hidden worksheet, or a summary, was read in place of the list | fixed |
| [304](304-a-sum-in-two-cells.md) | An unquoted `1,500` became 1.00 before an empty last column | fixed |
| [305](305-an-uncalculated-formula.md) | A formula with no stored result counted as blank | fixed |
| [306](306-ordinary-sheets-refused.md) | Ordinary sheets were refused with the wrong advice | fixed |
| [307](307-balances-left-unread.md) | Balances with no minus sign were left unread | fixed |
| [308](308-a-pass-for-unplayed-trade.md) | A plan was passed though requests never came, or were never played | fixed |
| [309](309-a-hung-modem-line.md) | A modem's line that hung was never opened again | fixed |
| [310](310-a-dropped-modem-reply.md) | Packets got a stale tuning after the modem had dropped a reply | fixed |
| [311](311-sick-after-the-cure.md) | A relay stayed sick after its forwarder had been put right | fixed |
| [312](312-the-seventeenth-session.md) | The seventeenth session ended the first | fixed |
| [313](313-a-journal-in-utc.md) | The journal for hledger was dated in UTC | fixed |
| [314](314-two-readers-of-one-gauge.md) | The relay and its battery's guard read the gauge differently | fixed |
| [315](315-new-texts-counted-as-read.md) | New texts on a replacement handset counted as read | fixed |
| [316](316-deleting-a-mistyped-name.md) | `harrow delete-texts` took a mistyped name for an empty conversation | fixed |
| [320](320-audits-left-out-of-a-restore.md) | A backup that was added to a desk in use left out its audits, and did not say so | fixed |
| [321](321-one-page-drops-every-audit.md) | One ruined page of cached certificates dropped every kept audit | fixed |
| [322](322-a-ruined-first-sector.md) | A ruined first sector lost a handset's whole database | fixed |
| [323](323-a-ruined-format-page.md) | A ruined page with the format's number lost an old database's rows | fixed |
| [324](324-an-old-database-goes-back-unnoticed.md) | A damaged database of format 1 or 2 went back a commit with no notice | fixed |
| [325](325-a-damaged-backup-half-restored.md) | A household's damaged backup was half restored, and a housemate's words were blamed | fixed |
| [326](326-a-restore-is-not-in-the-feed.md) | An added backup changed the lists with no sign in the feed | fixed |
| [327](327-a-backup-replaces-anothers.md) | `harrow backup` replaced another household's backup | fixed |
| [328](328-a-release-signed-with-an-unused-key.md) | `harrow sign-release` signed with a key that was not the steward's | fixed |
| [329](329-an-empty-small-file.md) | One empty small file kept a node off the air | fixed |
| [330](330-a-header-rewritten-in-use.md) | A second opening could rewrite the header of a database in use | fixed |
| [331](331-the-feed-blanks-a-kept-text.md) | Deleting one of two texts that are alike blanked both in the feed | fixed |
| [332](332-a-full-disk-blames-the-charter.md) | With a full disk, a sound charter got 422 | fixed |
| [333](333-words-do-not-pair-after-a-move.md) | Recovery words did not pair a phone after a move to a new key | fixed |
| [334](334-a-mistaken-proceed.md) | A mistaken `proceed` forks the charter | partly fixed |
| [335](335-root-checks-no-signature.md) | Root installed whatever package the node left | fixed |
| [336](336-a-retired-keys-package.md) | A handset that missed a handover takes the retired key's package | partly fixed |
| [340](340-refused-with-a-final-taking.md) | An affordable payment was refused hours after the taking that covered it | fixed |
| [341](341-refused-across-a-cut.md) | A payment was refused across a cut, though a higher limit or a thaw was in force | fixed |
| [342](342-bound-too-low.md) | An open taking that the till held could hide a certified one that it lacked | fixed |
| [343](343-unassembled-votes.md) | A payment whose votes nobody put together did not reach a running payee | fixed |
| [344](344-payment-of-nothing.md) | A payment of nothing does not reach its payee once its payer has gone | fixed |
| [345](345-invented-reason.md) | A restored handset gave a false reason for a refusal | fixed |
| [346](346-blank-handset-blamed-funds.md) | A blank handset that heard no witness said that it waited for funds | fixed |
| [347](347-on-its-way-with-no-modem.md) | A text was on its way with no modem | fixed |
| [355](355-a-text-that-nothing-orders.md) | A text that nothing orders was never sent, or came out of order in silence | fixed |
| [356](356-a-repeated-text-with-no-start.md) | A text's id, repeated with no `start` after a restore, was stored twice | fixed |
| [357](357-what-repeats-and-marks-miss.md) | Six cases that repeated and unordered texts still get wrong | partly fixed |
| [370](370-the-stewards-name-respelled.md) | A no-break space hid the steward in the list of members | fixed |
| [371](371-refund-on-a-retired-key.md) | A refund on a retired key stayed pending | fixed |
| [372](372-sums-that-all-spill-alike.md) | Limits that all spilled into a spare column were read wrongly (P7) | fixed |
| [373](373-takings-seen-on-a-replacement.md) | A new payment has no count on a replacement handset whose clock is behind | fixed |
| [374](374-a-left-till-ends-the-day.md) | A till that was left ended the day and showed notes with no PIN | fixed in the pages |
| [375](375-a-short-date-not-flagged.md) | After a restore, a date was short and did not say so | fixed |
| [376](376-a-date-in-another-zone.md) | A morning's takings are listed under the evening before | fixed |
| [377](377-an-added-backup-brings-no-days.md) | An added backup brings no days to a handset that has sold or paid | fixed |
| [378](378-no-rehearsal-starts.md) | No rehearsal started from the founding's pages | fixed, before any release had it |
| [380](380-a-random-mark-passed-for-derived.md) | An id that 0.4.0 had paid was paid again after an upgrade and a restore | fixed |
| [381](381-the-usual-sum-is-held.md) | After a recovery, every `harrow pay` of a usual sum was held | partly fixed |
| [382](382-a-refused-id-was-paid.md) | A refused id was paid when it was repeated after a restore | fixed |
| [383](383-ready-before-the-fence.md) | A lost handset paid after its replacement had said that the account was ready | fixed |
| [384](384-refused-while-behind.md) | A handset that was behind its account refused an affordable payment | fixed |
| [385](385-a-repeat-was-redated.md) | A repeat after a restore moved a refund to today in the statement | fixed |
| [386](386-two-handsets-out-of-order.md) | Two handsets with one key put texts out of order with no mark, and the feed marked none | partly fixed |
| [387](387-pages-that-went-by-the-past.md) | Pages acted on what was true when they opened | fixed |
| [388](388-a-damaged-muted-list.md) | A damaged list of muted members stopped every page | fixed |
| [389](389-a-ruined-page-took-later-texts.md) | One ruined page of old texts took every later one to that member, and those that were waiting | fixed |
| [390](390-retractions-for-orders-that-no-till-had.md) | Tills were shown voids for orders that they had never heard of (J1) | fixed |
| [391](391-ten-links-for-each-payment.md) | A tagged payment's link was repeated all day, and then released into the jam (J2, K10) | partly fixed |
| [392](392-skipped-links-counted-as-sent.md) | A link's repeats were counted though they were skipped | fixed |
| [393](393-tags-tipped-the-market-over.md) | With every sale tagged, the main job no longer ended clean | partly fixed |
| [394](394-four-crossings-after-the-close.md) | After the close, a late payment crossed the jam four times (HA3) | partly fixed |
| [395](395-history-in-a-jam.md) | A pending payment's certificate was fetched as upkeep (J4), and an urgent history was asked for without pause (J3) | fixed |
| [396](396-a-flat-till-spent-all-on-acks.md) | A till that came back from a flat battery spent its airtime on acks (HA4) | fixed |
| [410](410-acks-of-other-frames.md) | Backlogged relays dropped pieces in silence (J5, and probably HA2 and most of J3) | fixed |
| [411](411-totals-that-never-come.md) | Questions for other wards' totals kept a jam going for days (HA1, K17) | fixed |
| [412](412-repeats-that-keep-a-jam.md) | Once a round trip took over 12 hours, repeats kept the jam going (J3, K18) | fixed |
| [413](413-forged-word-of-a-jam.md) | One forged frame every 45 minutes made the whole valley wait (K26, K34, bug 58) | partly fixed |
| [414](414-a-forged-arrival-in-a-jam.md) | During any jam, a forged arrival stopped a text's retries for 12 hours (bug 113) | fixed |
| [416](416-what-still-jams.md) | Storms, doubled days and forked valleys drain, but not within 12 hours (K17, K18, bugs 58 and 172) | open |
| [430](430-a-restored-witness-kept-no-doubts.md) | Three relays on old images backed a rival to a vote that they could not take up | partly fixed |
| [431](431-a-postdated-batch-passed-the-fence.md) | A postdated batch passed the fence behind three wipes | partly fixed |
| [432](432-an-old-successor-counted-as-new.md) | A relay that was replaced long ago counted as a new one when it was wiped | fixed |
| [433](433-a-lock-of-a-moved-key.md) | After a move, a wiped witness was said to wake without a lock that three peers hold | not found |
| [434](434-the-desk-advised-a-replacement.md) | The desk still advised replacing the two relays that a ward waited for | fixed |
| [440](440-a-chained-vote-was-doubted-for-good.md) | A chained vote was doubted for good, and two dead relays then halted an honest account | fixed |
| [441](441-a-vote-under-another-head.md) | A chained vote under another head passed for the vote that a witness had lost | fixed |
| [442](442-an-image-from-before-a-wipe.md) | An image from before an earlier wipe excludes a vote that its relay did cast | partly fixed |
| [450](450-a-young-request-was-not-held.md) | A payment of the last 15 minutes was made though it had been made again elsewhere | partly fixed |
| [451](451-a-correction-passed-the-limit.md) | Correcting an opening balance took a member below their limit | fixed |
| [452](452-a-sale-paid-again-after-a-restore.md) | A sale was paid again while the history was unlisted | fixed |
| [453](453-a-refund-of-the-rest.md) | A refund of "the rest" ended a second way after a restore | fixed |
| [454](454-a-repeated-refund-in-a-second-day.md) | A repeat moved to today, and a repeated refund came off today's takings | fixed |
| [455](455-recovered-lines-had-the-time-of-recovery.md) | After a recovery, the statement gave earlier payments the time of the recovery | fixed |
| [456](456-wrong-balances-of-a-jammed-day.md) | Two jammed days of release 0.2.0 ended with "wrong balances" | explained |
| [457](457-refused-with-a-new-taking.md) | A payment was refused though another ward had just certified a taking that covered it | fixed |
| [458](458-a-known-curb-waited-for-the-log.md) | A handset that knew of a curb refused nothing until it had the whole log | fixed |
| [459](459-completed-payments-turn-pending.md) | After a recovery, completed payments are shown as pending | partly fixed |
| [460](460-two-handsets-take-over-for-ever.md) | Two idle handsets with one key keep taking over from each other | fixed |
| [470](470-a-left-session-kept-its-rights.md) | A phone that was left at the till was locked only by its page (TI9) | fixed |
| [471](471-plain-http.md) | The PIN, the cookie and the recovery words crossed the Wi-Fi in plain HTTP (54, K25) | partly fixed |
| [472](472-a-till-for-the-wrong-member.md) | A helper's phone sold for the wrong member | fixed |
| [473](473-stolen-keys.md) | An upgrade was signed with no PIN, and what stolen keys can still do (K27 to K30) | partly fixed |
| [490](490-a-lost-days-refund-counted-today.md) | A restored till took a refund of days ago off today's total | fixed |
| [491](491-an-upgrade-moved-a-refund.md) | After an upgrade, a refund of an earlier day came off today's total | fixed |
| [492](492-a-guest-cost-the-till-a-day.md) | After a guest's payment, a till left a taking out of every day | fixed |
| [493](493-two-queries-of-the-last-release.md) | Two queries that 0.4.0 allowed had changed | fixed |
| [494](494-a-repeated-sale-asked-twice.md) | A sale that was repeated after a restore asked its customer to pay again | partly fixed |
| [495](495-verify-left-two-fields-out.md) | A receipt with a false exchange or refund was called genuine | fixed |
| [496](496-a-till-that-cannot-know-said-none.md) | A till that could not know said that there was nothing | fixed |
| [510](510-an-office-follows-the-first-member.md) | The offices of steward and deputy followed whoever was first in a household | fixed |
| [511](511-an-audit-of-copies-accuses.md) | `harrow audit` accused honest members if the folders were copied at different times | fixed |
| [512](512-a-new-desk-waits-out-a-jam.md) | A new steward's desk could not sign for over two hours | partly fixed |
| [530](530-a-modem-that-is-always-busy.md) | A modem that called every channel busy silenced a handset that claimed to be well | fixed |
| [531](531-frames-on-a-refused-tuning.md) | Frames went out after the modem had refused their tuning | fixed |
| [532](532-a-stalled-forwarder.md) | A stalled packet forwarder was handed frame after frame | fixed |
| [533](533-pulls-in-turn.md) | Two handsets that pulled a notice in turn never got their own copies, and a member could take them all | fixed |
| [534](534-a-hundred-certificates.md) | A hundred `Missed` drew a hundred certificates from a stall | fixed |
| [535](535-told-and-silent.md) | One who kept asking for a market's certificate kept a witness from telling anyone else there | fixed |
| [536](536-a-flat-clock-battery.md) | A relay with a flat clock battery that restarted within every five days never dropped a record | fixed |
| [550](550-merged-cells.md) | A workbook's merged cells were read as blank | fixed |
| [551](551-an-interrupted-payment.md) | `harrow pay` said nothing when it was interrupted, though the money had moved | fixed |
| [552](552-two-liars-drawn-in-a-row.md) | A witness could go on comparing its log with two liars alone | fixed |
| [553](553-a-receipt-for-a-sum.md) | A stall receipted a payment whose certificate it never stored or showed | fixed |
| [554](554-gaps-in-the-marks.md) | Five cases that the fixes for two handsets and damaged outboxes got wrong | fixed |
| [557](557-three-slips-of-fixes.md) | Three bugs that came with other fixes | partly fixed |
| [560](560-what-a-vote-rests-on.md) | Three relays on old images wrongly ruled out a vote of their own, and a rival was certified | partly fixed |
| [561](561-no-fence-for-old-images.md) | Votes that three restored relays had forgotten were made up to a certificate by peers that had heard them start | fixed |
| [562](562-a-false-list.md) | One false list left an absent payee a bare sum | fixed |
| [563](563-a-revived-ward-jams-itself.md) | A revived ward never got its payments back once four payers were waiting | fixed |
| [580](580-a-markets-repeat-had-no-true-end.md) | A market's payment, repeated after a recovery, was released or paid twice | fixed |
| [581](581-refunds-passed-the-taking.md) | A restored till refunded 13.00 of a taking of 10.00 | fixed |
| [582](582-a-repeat-as-a-takeover.md) | A lost handset paid what it had pending, after a replacement had repeated one of its requests | fixed |
| [583](583-a-repeat-hid-a-paid-sale.md) | A blank handset paid a sale again, if its first payment was repeated | fixed |
| [584](584-a-paid-refunds-repeat-was-refused.md) | The repeat of a paid refund got 422 | fixed |
| [585](585-a-waiting-refusal-held-up-payments.md) | A payment that waited for its refusal held up affordable ones for an hour | fixed |
| [586](586-a-waiting-refusal-stopped-catching-up.md) | A payment that waited for its refusal kept its handset from catching up | partly fixed |
| [587](587-a-refunds-repeat-still-got-422.md) | A refund's repeat still got 422 | fixed |
| [588](588-three-idle-handsets.md) | Three idle handsets with one key keep taking over from each other | open |
| [589](589-a-slow-recovery-with-two-dead.md) | With two relays dead, a recovered till stays unchecked for hours | open |
| [590](590-scattered-votes-for-nothing.md) | A payment of nothing whose votes nobody put together does not reach its payee | open |
| [600](600-a-second-backup-unpaid-a-sale.md) | A second backup left a paid sale unpaid | fixed |
| [601](601-added-takings-got-an-older-date.md) | An added backup's takings got an older backup's date | fixed |
| [602](602-added-days-were-news-for-ever.md) | `since_tick` gave an added backup's payments at every call | fixed |
| [603](603-an-archived-day-counted-twice.md) | Two backups counted an old day twice | fixed |
| [604](604-a-repeated-request-was-called-unpaid.md) | A blank till called a repeated request unpaid until its backfill had come | fixed |
| [605](605-other-dates-said-nothing-came.md) | A till that could not know said that a date had no takings | fixed |
| [606](606-a-till-reloaded-as-anothers.md) | An open till reloaded as another stall's | fixed |
| [607](607-a-lost-answer-unpaired-a-phone.md) | A lost answer to *Pair* shut a phone out | fixed |
| [608](608-a-paid-request-kept-its-button.md) | A request that was paid by its code kept its button | fixed |
| [609](609-a-corrected-request-stayed-open.md) | A corrected request did not cancel the wrong one after a reload | fixed |
| [610](610-a-restore-changed-late-bookings.md) | A restore changed what a backup's open day had counted | fixed |
| [611](611-a-refund-learned-after-a-later-part.md) | A part that a lost handset had given back still paid towards a sale | fixed |
| [612](612-a-forgotten-last-part.md) | A restored till asked again for the last part of a paid sale | fixed |
| [613](613-a-request-that-was-never-sent.md) | A kill parted a sale from its text | fixed |
| [614](614-a-repeat-cancelled-a-request.md) | Repeating a lapsed request told its customer not to pay | fixed |
| [615](615-a-sale-asked-again-after-a-move.md) | After a move to a new key, a repeated sale asked its customer again | fixed |
| [616](616-a-payment-to-oneself-in-the-total.md) | A payment to oneself counted in the day if it named a sale | fixed |
| [617](617-a-cancelled-sale-waits-again.md) | A cancelled sale that is repeated on a blank handset waits again | open |
| [618](618-an-earlier-move-asks-twice.md) | A seller who had moved under 0.4.0 asked a customer twice | partly fixed |
| [619](619-three-backups-unpaid-a-sale.md) | Three backups left a paid sale unpaid, if the clock was behind | fixed |
| [620](620-an-added-backup-lowered-the-day.md) | Adding an older backup took a payment out of the day | fixed |
| [621](621-an-added-backups-refund-was-ignored.md) | An added backup's refund was ignored until the history came | fixed |
| [622](622-an-old-sales-last-part.md) | 0.4.0's backup asked again for the last part of a paid sale | fixed |
| [623](623-an-old-backups-refund-left-its-day.md) | A refund in 0.4.0's backup left its day | fixed |
| [624](624-a-restart-ended-the-doubt.md) | After a restart, a replacement called a paid request unpaid | fixed |
| [625](625-a-heading-hid-a-sign.md) | A sheet's heading hid another sign or scale (550) | fixed |
| [626](626-an-audit-believed-one-disk.md) | `harrow audit` accused an honest member if a few of their ward's folders were copied late (511) | fixed |
| [627](627-a-successors-key-for-the-old-steward.md) | A successor's key was sealed for the old steward (510) | fixed |
| [628](628-a-housemate-read-the-audits.md) | A former steward's housemate read the audits (267) | fixed |
| [629](629-a-fingerprint-that-was-not-kept.md) | A card had a fingerprint that was never saved (471) | fixed |
| [630](630-a-mistuned-modem-with-no-error.md) | A modem that kept its old tuning, with no error, got every frame (531) | fixed |
| [631](631-the-button-was-not-restarted.md) | An upgrade left the old `watch-button` running (471) | fixed |
| [632](632-paid-in-time-was-called-late.md) | A sale that was paid in time was said to be paid late | fixed |
| [633](633-a-tipped-request-kept-its-button.md) | A request that was paid with a tip, or in parts, kept its button | fixed |
| [634](634-a-housemate-offered-a-deputys-key.md) | A housemate's slip had a dismissed deputy's key | fixed |
| [635](635-a-freeze-in-force-is-lost.md) | A freeze that is shown in force can be lost with the desk | open |
| [636](636-a-slow-modem-is-blamed.md) | A modem whose replies stall is said to refuse its tuning | fixed |
| [637](637-proceed-counted-questions-that-never-left.md) | `proceed` counted questions that never left the desk | fixed |
| [638](638-a-former-stewards-backup-lacked-the-list.md) | A former steward's backup lacked the list of those yet to join | fixed |
| [639](639-an-inherited-notice-never-leaves.md) | A waiting notice that comes in the records never leaves | open |
| [640](640-headings-that-passed-for-dates.md) | A scale in a heading passed for a date | fixed |
| [641](641-a-statement-missed-a-sales-number.md) | The till's statement found no sale by its number | fixed |
| [642](642-two-misleading-sentences.md) | Two sentences misled | fixed |
| [650](650-a-batch-for-each-late-payment.md) | Each late payment crossed the valley as a whole batch (K17, K18, HA1) | partly fixed |
| [651](651-the-scale-of-backlogs.md) | A relay with half a day waiting drew pieces like one with two hours | fixed |
| [652](652-checkpoints-in-a-jam.md) | A jammed ward tried a checkpoint every five minutes | fixed |
| [653](653-long-lists-kept-a-ward-asleep.md) | A ward whose relays restarted in a market went without a quorum until night (K18) | partly fixed |
| [654](654-second-copies-from-the-desk.md) | The desk sent each amendment to several relays while lower limits waited | fixed |
| [655](655-texts-by-hand-left-to-chance.md) | Two steps of a text's way by hand rested on one draw | fixed |
| [656](656-three-doubters-halt-an-account.md) | The swarm's seed 17: three seats gave no report, and an account never paid again | partly fixed |
| [670](670-a-slow-proof-cast-too-much-doubt.md) | A slow proof marked a text that was in order, and let an old one in behind it | fixed |
| [671](671-the-feed-hid-a-recovery.md) | After a recovery, a program that followed the feed missed payments and texts | fixed |
| [672](672-a-lost-disks-tick.md) | `since_tick` gave a recovered till's old takings as new | partly fixed |
| [673](673-a-date-had-no-open-sales.md) | `/v1/till?date=` had lost its open sales | fixed |
| [674](674-an-added-backup-dropped-a-waiting-text.md) | An added backup's waiting text neither arrived nor was given up | fixed |
| [675](675-a-stopped-valleys-ports.md) | A test's lone node could meet another test's valley | partly fixed |
| [690](690-a-guest-who-came-back.md) | A guest that was back at a place that it had left got no answers for five hours (K19) | fixed |
| [691](691-a-visitor-who-kept-hailing.md) | A visitor whose keeper was dead took itself for home for as long as it kept sending (K20) | fixed |
| [692](692-unchecked-after-a-rehearsal.md) | Balances were unchecked at the end of both rehearsals of 1,000 processes (K23) | open |
| [693](693-failures-that-were-never-traced.md) | Old failures that were never traced (K24) | partly fixed |
| [676](676-an-owed-takeover-is-forgotten.md) | A restored handset that restarts just after a release stays unchecked | open |
| [677](677-a-name-typed-into-the-map.md) | A browser test typed a member's name into the map | fixed |
| [800](800-a-completed-payment-waits-for-its-payer.md) | A completed payment is not credited until its payer comes back | fixed |
| [801](801-votes-wiped-before-the-fifth.md) | A number is certified twice if a vote is wiped before the fifth is cast | partly fixed |
| [802](802-six-wiped-lose-the-history.md) | Six relays that are wiped in haste lose the ward's history | fixed |
| [820](820-a-takeover-behind-ones-own.md) | A lost handset missed its replacement's takeover, took the account and paid unasked | fixed |
| [821](821-stood-down-by-its-own-takeover.md) | A handset was stood down by its own takeover | fixed |
| [822](822-a-handset-that-stood-down-swallowed-parcels.md) | A handset that had stood down kept texts, payments and calls from its replacement | fixed |
| [823](823-housemates-on-two-handsets.md) | Housemates on two handsets could not reach each other | fixed |
| [824](824-a-replaced-handset-acknowledged-texts.md) | A replaced handset that was left on acknowledged texts that the member never got | partly fixed |
| [840](840-a-cut-lineage-was-read-as-a-fork.md) | A cut lineage was read as a fork | fixed |
| [841](841-a-new-text-gave-up-held-ones.md) | A new text gave up those that were held | fixed |
| [842](842-the-upgrade-gave-up-a-text.md) | The upgrade to 0.6.0 gave up a waiting text | fixed |
| [843](843-new-writers-were-never-read.md) | Of 240 new writers, half were never read | fixed |
| [844](844-one-page-lost-a-waiting-text.md) | One ruined page lost a waiting text, and gave up those behind it | fixed |
| [845](845-a-backups-waiting-texts-were-not-sent.md) | A backup's waiting texts were not sent, if anything had been keyed in | fixed |
| [846](846-a-backup-set-a-readers-record-back.md) | Getting deleted texts back set the reader's record back | fixed |
| [860](860-a-repair-dropped-standing-orders.md) | A repair dropped standing orders, open bills and waiting changes, and did not say so | fixed |
| [861](861-a-shelved-backup-hid-orders-and-bills.md) | A backup that went on a shelf hid its standing orders and bills, and no backup brought wardens back | fixed |
| [862](862-an-old-backup-lost-waiting-changes.md) | A steward's backup from 0.5.0 lost the changes that were waiting | fixed |
| [863](863-a-restore-brought-back-a-housemates-text.md) | One member's restore brought back a text that a housemate had deleted | fixed |
| [864](864-pay-again-paid-a-changed-wage-twice.md) | `pay-again` paid a wage twice if its sum had changed | fixed |
| [865](865-a-repeat-older-than-the-history.md) | A repeat that was older than the witnesses' history was paid again | fixed |
| [866](866-a-backup-after-a-repair-was-shelved.md) | A backup that was restored straight after a repair went on the shelf | fixed |
| [867](867-a-sure-release-of-a-paid-payment.md) | A release was called sure for a payment that another disk had made | fixed |
| [868](868-a-whole-repair-paused-standing-orders.md) | A repair that lost nothing paused every standing order | partly fixed |
| [869](869-a-restore-dropped-earlier-stewards-notices.md) | A restore dropped an earlier steward's notices | fixed |
| [880](880-a-curb-waits-to-be-decided.md) | A thief pays while a freeze waits to be decided | fixed |
| [881](881-a-retired-key-installs-software.md) | A retired steward's key installs software on a handset that missed the handover | fixed |
| [882](882-a-takeover-drops-a-freeze-unsaid.md) | A takeover drops a waiting freeze, and nobody is told | fixed |
| [883](883-an-outage-earns-airtime-on-a-false-date.md) | A radio with a mark passes its duty cycle after a wrong clock | fixed |
| [900](900-a-stopped-order-paid-again.md) | A stopped standing order paid again after a restore | fixed |
| [901](901-one-relays-date-paid-the-rent.md) | One relay's wrong clock paid April's rent in January | fixed |
| [902](902-setting-the-clock-ended-a-call.md) | Setting the clock ended an urgent call | fixed |
| [903](903-a-new-sum-dropped-the-last-month.md) | A new sum made a standing order endless | fixed |
| [904](904-a-sheets-doubtful-cell-was-guessed.md) | A sheet's doubtful cell was guessed, and the wrong wage was paid | fixed |
| [905](905-a-comma-in-a-sheets-name.md) | A comma in a sheet's name paid the wages twice | fixed |
| [906](906-a-sheet-was-paid-in-part.md) | A sheet beyond the funds was accepted, and paid in part | fixed |
| [907](907-next-months-dues-dropped-this-months.md) | Following the notice of next month's dues dropped this month's | fixed |
| [920](920-a-held-refund-hid-anothers.md) | A held refund hid another handset's | fixed |
| [921](921-a-paid-sale-was-called-late.md) | A paid sale was called late | fixed |
| [922](922-a-bill-paid-by-name-was-paid-again.md) | A bill that was paid by name was paid again | fixed |
| [923](923-a-withdrawn-bill-was-paid.md) | A withdrawn bill was paid | fixed |
| [924](924-a-part-payment-had-a-tick.md) | A part payment had the whole price's tick | fixed |
| [925](925-a-keyed-request-was-done-twice.md) | A request was done twice despite its key | fixed |
| [926](926-a-guests-notes-were-erased.md) | A guest's notes were erased at hand-back | fixed |
| [927](927-a-spare-kept-the-stewards-key.md) | A spare kept the steward's key | fixed |
| [928](928-a-spare-stayed-locked-to-a-guest.md) | A spare stayed locked to a guest with a new key | partly fixed |
| [929](929-a-withdrawal-was-never-sent.md) | A bill's withdrawal was never sent | fixed |
| [940](940-an-heirs-checked-balance.md) | A recovered heir's checked balance was one that the account never had | fixed |
| [941](941-the-examples-start.md) | The example settings' start passed for a real one | fixed |
| [942](942-a-private-browser-moved-midnight.md) | A private browser moved the valley's midnight | fixed |
| [943](943-signed-under-one-word.md) | Offers, notices, closures, audits and lapses went by the relays alone | fixed |
| [944](944-a-pocket-clock-set-by-one-relay.md) | A pocket handset gave up its clock for one relay's date | fixed |
| [960](960-four-faults-in-the-last-repairs.md) | Four faults in the last repairs of bills, restores and holds | fixed |
| [961](961-restarts-counted-as-wipes.md) | A wiped relay that restarts three times does not vote for six hours | fixed |
| [962](962-three-holders-did-not-stop-a-payment.md) | A freeze that three or four witnesses have does not stop a payment | partly fixed |
| [963](963-a-lost-curb-was-forgotten.md) | A curb that is lost undecided with the desk is forgotten | fixed |
| [964](964-texts-taken-behind-a-cut.md) | Texts that a replaced handset acknowledged behind a cut never reached the member | partly fixed |
| [965](965-a-restored-part-was-called-left-out.md) | Home said that a housemate's part of a backup was left out, though both had restored theirs | fixed |
| [966](966-a-round-of-questions-for-each-lost-run.md) | A desk that follows a lost one takes minutes for each of its runs | fixed |
| [967](967-an-undated-text-taken-behind-a-cut.md) | A text that a replaced handset acknowledged was still lost if it had no date | fixed |
| [968](968-a-lost-limit-outlived-new-ones.md) | A lost limit's hold outlived new limits, and its thaw refused the waiting payment | partly fixed |
| [980](980-a-bill-was-inferred-from-texts.md) | A bill came back, vanished or asked for too little | fixed |
| [981](981-a-restored-till-reopened-a-paid-bill.md) | A restored till reopened a paid bill | fixed |
| [982](982-a-backup-brought-back-a-withdrawn-bill.md) | A backup brought back a withdrawn bill | fixed |
| [983](983-a-refusal-had-done-something.md) | A refusal had done something | fixed |
| [984](984-closed-books-changed.md) | Closed books changed, and audits and dues were wrong | fixed |
| [1010](1010-a-replaced-relay-never-wakes-in-a-dry-ward.md) | A replaced relay never wakes in a dry ward | open |
