# Can the tests fail?

`scripts/plant-bugs` plants each bug of `scripts/planted-bugs.toml` in a copy of the last commit, and runs one suite against
it: the ledger's stories, unless the table says otherwise. Other bugs were planted against
[the model check](unlocking.md#bugs-planted-in-the-rules), [the post](texts.md) and [the swarm](simulator.md).

**The first round, just after `0107786`, missed 10 of 36.** Nearly all of those need a paper that no honest node makes, so no storm would
have met them. `forged_papers.rs` and one more story were written for them. One of the ten was no bug and is off the list: a
later round with no grounds passes as genuine, but the rules then refuse it for lack of proof.

| bug | tests failing, first round | after | caught by, among others |
|---|--:|--:|---|
| A quorum of four | 5 |  | `cheats::a_payee_takes_neither_four_votes_nor_a_claimed_fifth_nor_an_altered_sum` |
| A vote does not sign its objections | 2 |  | `wire_format::the_documented_certificate_is_the_one_that_witnesses_make` |
| An order in a chain is certified without the one before | 1 |  | `cheats::five_votes_for_an_order_in_a_chain_certify_nothing_without_the_one_before` |
| A statement needs only one signer | 1 |  | `cheats::a_lying_witness_cannot_swell_a_statement` |
| Reports are believed unchecked | **0** | 1 | `forged_papers::a_later_round_undoes_no_certificate_on_true_forged_borrowed_or_missing_reports` |
| Reports about another number are grounds | **0** | 1 | `forged_papers::a_later_round_undoes_no_certificate_on_true_forged_borrowed_or_missing_reports` |
| A later round needs no proof | **0** | 1 | `forged_papers::a_later_round_undoes_no_certificate_on_true_forged_borrowed_or_missing_reports` |
| Funds are not checked | 8 |  | `cheats::a_chain_is_paid_only_as_far_as_the_money_goes` |
| A chain may spend the same money twice | 1 |  | `cheats::a_chain_is_paid_only_as_far_as_the_money_goes` |
| The payer's signature is not checked | 3 |  | `cheats::a_false_signature_and_an_overdraft_fail_alone_in_their_batch` |
| Anyone may open a round | **0** | 1 | `forged_papers::only_the_key_holder_can_make_witnesses_promise_and_then_they_keep_to_it` |
| A witness enters records unchecked | 3 | 4 | `forged_papers::takings_are_not_swelled_by_false_records_nor_by_adding_a_statement_to_its_certificates` |
| A lock is not saved | 7 |  | `restarting_relays::an_emptied_witness_takes_up_the_lock_that_it_had_forgotten` |
| A promise is not kept | 1 | 2 | `forged_papers::only_the_key_holder_can_make_witnesses_promise_and_then_they_keep_to_it` |
| A chain's vote never becomes a lock | 1 |  | `cheats::a_vote_in_a_chain_locks_its_number_once_the_one_before_is_settled` |
| A witness votes for two orders ahead at one number | **0** | 1 | `forged_papers::two_chains_that_start_alike_cannot_both_be_certified` |
| A credit is counted for each certificate | 1 |  | `cheats::one_taking_shown_in_two_certificates_is_spent_once` |
| A statement is added to the certificates that it covers | **0** | 1 | `forged_papers::takings_are_not_swelled_by_false_records_nor_by_adding_a_statement_to_its_certificates` |
| No catch-up after a restart | 5 |  | `restarting_relays::a_witness_that_cannot_reach_four_peers_does_not_vote` |
| Catching up with two peers is enough | 2 |  | `restarting_relays::a_witness_that_cannot_reach_four_peers_does_not_vote` |
| A waking witness does not take its peers' locks | 3 |  | `restarting_relays::an_emptied_witness_takes_up_the_lock_that_it_had_forgotten` |
| A peer's answer is not authenticated | 2 | 3 | `forged_papers::answers_in_its_peers_names_do_not_wake_a_witness` |
| A witness signs any figures | 1 |  | `cheats::a_lying_witness_cannot_swell_a_statement` |
| A statement's upper bound leaves out open votes | **0** | 1 | `forged_papers::a_statement_allows_for_a_certificate_that_none_of_its_signers_has_seen` |
| No fence after a restart | 2 |  | `lost_handsets::a_restored_handset_pays_again_for_a_new_purchase_of_the_same_sum` |
| Orders are unmarked after a restart | 1 |  | `lost_handsets::a_restored_handset_pays_again_for_a_new_purchase_of_the_same_sum` |
| Completed without a receipt | 2 |  | `cheats::only_the_payees_own_receipt_completes_a_payment` |
| A payer believes any certificate | 1 | 2 | `forged_papers::a_payer_does_not_move_on_for_a_forged_certificate` |
| Any receipt will do | 2 |  | `cheats::only_the_payees_own_receipt_completes_a_payment` |
| A payee believes any certificate | 1 |  | `cheats::a_payee_takes_neither_four_votes_nor_a_claimed_fifth_nor_an_altered_sum` |
| A taking is not saved | **0** | 1 | `lost_handsets::a_taking_that_was_receipted_outlasts_a_power_cut_with_no_witness_in_reach` |
| An old statement passes for a new one | **0** | 1 | `forged_papers::a_replayed_statement_does_not_make_a_blank_handset_forget_later_takings` |
| A text is acknowledged and not stored | 1 |  | post: `texts_arrive_once_and_in_order_whatever_happens` |
| A vote or an ack leaves before the sync | 1 |  | daemon: `a_promise_and_its_notice_are_on_the_disk_before_the_frame_leaves` |
| A commit is not synced | 3 |  | daemon: `whatever_was_saved_survives_a_power_cut` |

All 35 are now caught. A blank means that the bug was not planted again.

After catching up was rewritten, all were planted again at 1bebbc7, with three more: a sketch that is too short is believed, a waking witness stops at the
first page of names, and it does not wait for the records that it lacks. All 38 were caught.

At `3c08cae`, with three more about old takings, all 41 were caught.

Thirteen more were planted at `17bbe0b`, in the code that [settles a number with dead witnesses](dead-witnesses.md). Each was caught:
seven by the stories, five by the model check and one by the swarm.

## One build for the whole table

By 0.6.0 the table had 197 bugs. Each cost a build of the ledger and its stories, and the whole of each suite was first run with no bug, so the table went unrun for three days of heavy change.

Now the function that holds a bug gets one body for each of its bugs, and the environment picks one, as in mutant schemata. That serves 191. The other six change a constant or a signature,
or lie in a function that returns `impl Trait`, and still cost a build each. With no bug planted, only the recorded tests are run. The first 156 bugs took eight minutes with their build, on a machine with a load of 90 on 32 cores. The old way was not timed on this table.

At `af550072` 195 were caught. Neither of the others was a fault of the product, and both are caught now:

| bug | why it was missed |
|---|---|
| A handset never claims over a guest's claim | The story's second payment had come to be held as a possible repeat, so the guest made no second claim. The story now pays another member, and asserts both claims |
| A forgetful device signs before it reads | As planted it also made the wallet's timer spin, and the test did not end |

At `c46c891c` all 199 were caught.
