"""Shows that each check can fail: the record is doctored to break its promise, and the check must notice.

Each forgery changes a fresh copy of the history in place.
"""

import keeping
import money
import selling
from history import History, purchase


def drop(history, path, is_dropped):
    for look in history.changes(path):
        look["answer"][:] = [item for item in look["answer"] if not is_dropped(item)]


def completed(history):
    return next(request for request in history.payments.values() if "completed" in request.outcomes)


def flip_a_bit(history):
    taking, _ = next(iter(history.takings.values()))
    forged = f"{int(taking['certificate'], 16) ^ 1 << 20:0{len(taking['certificate'])}x}"
    taking["certificate"] = forged
    history.verdicts.update(history.verifier({forged}))


def hide_a_taking(history):
    bought = completed(history).purchase
    drop(history, "/v1/takings", lambda taking: purchase(taking) == bought)
    history.takings = {key: seen for key, seen in history.takings.items() if purchase(seen[0]) != bought}


def backdate_a_taking_into_a_cut(history):
    ward = history.setup["directory"]["wards"][0]
    request = next(request for request in history.payments.values()
                   if "completed" in request.outcomes and history.names.index(request.sent["payer"]) in ward["members"])
    history.setup["cuts"].append({"from": request.began - 1, "until": request.when("completed") + 1e4, "sites": ward["seats"][:4]})


def call_it(outcome):
    def forge(history):
        request = next(request for request in history.payments.values() if "completed" in request.outcomes
                       and not request.release_asked and not history.losses[request.node] and history.limits[request.sent["payer"]])
        # At once, since by the time that it completed its payer may have keyed in more than they could afford.
        request.outcomes = {outcome: request.began}
    return forge


def pay_twice(history):
    (payer, _), paid = next(iter(history.paid.items()))
    history.paid.update({(payer, -number): paid for number in range(1, 10)})


def swell_a_balance(history):
    history.looks[history.homes["m0"], "/v1/balances"][0]["answer"][0]["amount"] = 10**9


def take_back_an_ack(history):
    next(text for text in history.at_the_end("/v1/texts") if text["delivered"])["delivered"] = False


def swap_two_texts(history):
    max((look["answer"] for look in history.changes("/v1/inbox")), key=len).reverse()


def forget_an_inbox(history):
    max((looks[-1] for (_, path), looks in history.looks.items() if path == "/v1/inbox"), key=lambda look: len(look["answer"]))["answer"] = []


def cook_the_audit(history):
    next(row["audit"] for row in history.rows if row.get("final"))["balances"]["m0"] += 1


def pay_the_wrong_sale(history):
    sale = next(sale for look in history.changes("/v1/till") for sale in selling.paid_sales(look))
    sale["number"] ^= 1


def swell_a_till(history):
    history.changes("/v1/till")[-1]["answer"]["total"] += 1


def refund_twice(history):
    refund = next(request for request in history.payments.values() if "refund_of" in request.sent)
    history.paid.update({(refund.sent["payer"], -number): refund.purchase for number in (1, 2)})


def leave_a_sale_waiting(history):
    history.losses.clear()
    for (_, path), looks in history.looks.items():
        if path == "/v1/till":
            looks[-1]["answer"]["waiting"] += selling.paid_sales(looks[-1])


FORGERIES = {
    money.a_taking_has_five_true_signatures: flip_a_bit,
    money.completed_means_that_the_payee_holds_it: hide_a_taking,
    money.an_outcome_never_changes: lambda history: completed(history).outcomes.update(released=0),
    money.a_number_has_one_order: lambda history: history.orders.append({**history.orders[0], "sum": 1 << 40}),
    money.money_moves_once_and_only_if_asked_and_not_refused_or_released: pay_twice,
    money.no_balance_passes_its_limit: lambda history: history.limits.update(dict.fromkeys(history.limits, 0)),
    money.every_audit_sums_to_zero: cook_the_audit,
    money.nothing_completes_without_a_quorum: backdate_a_taking_into_a_cut,
    money.only_what_cannot_be_afforded_is_refused: call_it("refused"),
    money.only_what_was_cancelled_is_released: call_it("released"),
    money.a_balance_that_is_shown_is_not_stale: swell_a_balance,
    money.in_the_end_every_payment_is_ended_and_received: hide_a_taking,
    money.in_the_end_handsets_and_audit_agree_with_the_certificates: cook_the_audit,
    keeping.delivered_means_that_the_recipient_has_stored_it: lambda history: drop(history, "/v1/inbox", lambda text: "7:" in text["body"]),
    keeping.texts_arrive_as_written_once_and_in_order: swap_two_texts,
    keeping.in_the_end_every_text_is_delivered: take_back_an_ack,
    keeping.what_was_confirmed_stays_on_the_disk: forget_an_inbox,
    keeping.no_node_dies_or_turns_down_a_sound_request: lambda history: history.rows.append({"fault": "died"}),
    selling.a_sale_is_paid_only_by_the_payment_that_named_it: pay_the_wrong_sale,
    selling.a_till_counts_a_payment_once: swell_a_till,
    selling.a_taking_is_refunded_once: refund_twice,
    selling.in_the_end_a_sale_that_was_paid_says_so: leave_a_sale_waiting,
}


def missed(lines, verifier, promises, broken):
    """The promises whose checks find nothing in a forged history that they did not in the true one."""
    def is_caught(promise):
        history = History(lines, verifier)
        try:
            FORGERIES[promise](history)
        except StopIteration:
            # The run had nothing of the kind that this promise is about, so it has not been put to the test.
            return False
        return set(promise(history)) - set(broken[promise.__name__])

    return [promise.__name__ for promise in promises if not is_caught(promise)]
