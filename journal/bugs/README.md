# Bugs

A review of `c985e28` found bugs 1 to 63. The later ones were found while those were mended, and some were caused by a fix. No bug has the number 162. Each file says how the bug showed, its cause,
its fix, its tests, what the fix cost and what is left. [known-issues.md](../../docs/known-issues.md) lists what is open today. The states below are those at `d44d5b49`.

| bug | what happened | state |
|---|---|---|
| [1](01-forgetful-wards.md) | Three wiped or restored relays woke on each other's word, and a completed payment was spent again | partly fixed; the rest is argued to be impossible |
| [2](02-two-faulty-witnesses.md) | With two faulty witnesses, one number could be certified twice | fixed |
| [3](03-request-paid-twice.md) | A request that came back with an old backup was paid twice | fixed |
| [4](04-backup-of-another-exchange.md) | A backup of another exchange was accepted, and paid and wrote to the wrong members | partly fixed; the rest is argued to be impossible |
| [5](05-old-disk-pays-again.md) | A lost handset came back, and made a payment that its replacement had released | partly fixed; the rest is argued to be impossible |
| [6](06-refunded-twice.md) | A taking was refunded twice | fixed |
| [7](07-stolen-keys.md) | A stolen key spent the whole limit after the account had been moved | fixed |
| [8](08-dodged-curbs.md) | A freeze that the desk called in force was beaten by restarts, or by one liar | fixed |
| [9](09-pay-fails-and-pays.md) | `harrow pay --wait` failed with no id, and the payment was made | fixed |
| [10](10-an-id-after-a-restore.md) | A client that repeated a payment's id after a restore paid twice | partly fixed; the rest is argued to be impossible |
| [11](11-a-sound-disk-is-thrown-away.md) | A sound database was called damaged, and the handset started empty or crashed at every start | fixed |
| [12](12-a-flipped-bit-empties-a-handset.md) | One flipped bit emptied a handset in silence, or undid its last commit | fixed |
| [13](13-forked-charter.md) | A recovered desk signed a second amendment under a used number, and the charter forked | fixed, but for one wait |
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
| [27](27-a-thief-locks-an-account.md) | A thief could lock an account for good, even under a new key | partly fixed. No rule can free the sum held back, or credit a payee who loses the only certificate. A fix for a stall with one relay dead was built and undone. No fix was tried for one smaller case |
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
| [38](38-texts-from-old-backups.md) | A text came twice after a very old backup, or out of order after a blank handset and then a backup | partly fixed; the rest is argued to be impossible |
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
| [88](88-two-backups-out-of-order.md) | Restoring an older backup and then a newer one misordered the inbox | partly fixed; the rest is argued to be impossible |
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
| [136](136-behind-an-added-relay.md) | A relay or a handset whose only way out was an added relay never learnt of that relay | partly fixed; a poser can still stop a village's payments |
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
