"""Promises 1 to 3. Each function yields the ways in which a history breaks the promise that it is named for.

An id never goes on the air, and a member may buy the same thing twice. So requests and certificates are
matched by counting those with the same payer, payee and amount.
"""

import math
from collections import Counter

from history import purchase


def a_taking_has_five_true_signatures(history):
    wards = history.setup["directory"]["wards"]
    for taking, _ in history.takings.values():
        verdict, names = history.verdicts[taking["certificate"]], history.names
        proved = [(order["seq"], names[order["payer"]], names[order["target"]], order["sum"])
                  for order in verdict.get("certified", []) if order["kind"] == 0]
        if (taking["seq"], *purchase(taking)) not in proved:
            yield f"{purchase(taking)} is not proved: {verdict}"
        elif len(set(taking["signers"]) & {wards[verdict["ward"]]["seats"][seat] for seat in verdict["voters"]}) < 5:
            yield f"{purchase(taking)} names the wrong signers"


def completed_means_that_the_payee_holds_it(history):
    for request in history.payments.values():
        payee, at = history.homes[request.sent["payee"]], request.when("completed")
        look = next((look for look in history.looks[payee, "/v1/takings"] if look["began"] > at), None)
        if look is None:
            continue
        twins = [twin for twin in history.payments.values() if twin.purchase == request.purchase and twin.when("completed") <= at]
        if history.lost_disk(payee, min(twin.began for twin in twins), look["t"]):
            held = {taking["seq"] for taking, seen in history.takings.values() if seen <= look["t"] and purchase(taking) == request.purchase}
        else:
            held = [taking for taking in look["answer"] if purchase(taking) == request.purchase]
        if len(held) < len(twins):
            yield f"{request} at {at:.0f} s"


def an_outcome_never_changes(history):
    yield from (str(request) for request in history.payments.values() if len(request.outcomes) > 1)


def a_number_has_one_order(history):
    """A claim, which is of kind 5, takes a round and uses up no number. So a round has one claim."""
    first = {}
    for order in history.orders:
        slot = order["payer"], order["seq"], order["round"] if order["kind"] == 5 else None
        if first.setdefault(slot, order) != order:
            yield f"{order} and {first[slot]}"
    for look in history.changes("/v1/takings"):
        if len({(taking["payer"], taking["seq"]) for taking in look["answer"]}) < len(look["answer"]):
            yield f"{look['node']} lists a taking twice"


def money_moves_once_and_only_if_asked_and_not_refused_or_released(history):
    asked = Counter(request.purchase for request in history.payments.values() if request.when("refused", "released") == math.inf)
    yield from (f"{bought} was paid {count} times too often" for bought, count in (Counter(history.paid.values()) - asked).items())


def no_balance_passes_its_limit(history):
    keyed = {request.purchase: request.began for request in reversed(history.payments.values())}
    for (payer, seq), at in history.received().items():
        spent = sum(paid[2] for (member, number), paid in history.paid.items() if member == payer and number <= seq)
        earned = sum(paid[2] for paid in history.paid.values() if paid[1] == payer and keyed.get(paid, math.inf) < at)
        if earned - spent < -history.limits[payer]:
            yield f"{payer} at number {seq}: {earned - spent}"


def every_audit_sums_to_zero(history):
    for row in history.rows:
        if audit := row.get("audit"):
            overdrawn = [member for member, amount in audit["balances"].items() if amount < -history.limits[member]]
            if sum(audit["balances"].values()) or audit["findings"] or overdrawn:
                yield f"at {row['t']:.0f} s: sum {sum(audit['balances'].values())}, {audit['findings']}, overdrawn {overdrawn}"


def nothing_completes_without_a_quorum(history):
    for cut in history.setup["cuts"]:
        for ward in history.setup["directory"]["wards"]:
            if len(set(ward["seats"]) & set(cut["sites"])) in (3, 4):
                payers = {history.names[member] for member in ward["members"]}
                earlier = {request.purchase for request in history.payments.values() if request.began <= cut["from"]}
                for taking, at in history.takings.values():
                    if taking["payer"] in payers and at < cut["until"] and purchase(taking) not in earlier:
                        yield f"{purchase(taking)} at {at:.0f} s"


def only_what_cannot_be_afforded_is_refused(history):
    received = history.received()
    for request in history.payments.values():
        (payer, _, amount), at = request.purchase, request.when("refused")
        if at < math.inf:
            earned = sum(paid[2] for key, paid in history.paid.items() if paid[1] == payer and received.get(key, math.inf) < request.began)
            spent = sum(other.sent["amount"] for other in history.payments.values()
                        if other is not request and other.sent["payer"] == payer and other.began < at and other.when("refused") == math.inf)
            if history.limits[payer] + earned - spent >= amount:
                yield str(request)


def only_what_was_cancelled_is_released(history):
    for request in history.payments.values():
        at = request.when("released")
        if at < math.inf and not request.release_asked:
            yield str(request)


def a_balance_that_is_shown_is_not_stale(history):
    """It may leave out what this device has never been told of, and nothing that it has ever shown."""
    received = history.received()
    for look in history.changes("/v1/balances"):
        for balance in look["answer"] if look["node"] in history.homes.values() else []:
            member, least, most = balance["member"], 0, 0
            for request in history.payments.values():
                payer, payee, amount = request.purchase
                if payer == member:
                    least -= amount * (request.began < look["t"] and request.when("refused", "released") > look["began"])
                    most -= amount * (request.node == look["node"] and request.when("completed") < look["began"])
                most += amount * (payee == member and request.began < look["t"])
            least += sum(paid[2] for key, paid in history.paid.items() if paid[1] == member and received.get(key, math.inf) < look["began"])
            if balance["amount"] is not None and not least <= balance["amount"] <= most:
                yield f"{look['node']} showed {member} {balance['amount']} at {look['t']:.0f} s, outside {least}..{most}"


def in_the_end_every_payment_is_ended_and_received(history):
    yield from (f"{payment} is pending" for payment in history.at_the_end("/v1/payments") if payment["state"] == "pending")
    yield from (f"{key} never reached its payee" for key in history.paid.keys() - history.received().keys())


def in_the_end_handsets_and_audit_agree_with_the_certificates(history):
    books = Counter()
    for payer, payee, amount in history.paid.values():
        books.update({payer: -amount})
        books.update({payee: amount})
    audit = next(row["audit"] for row in history.rows if row.get("final"))
    for member, home in history.homes.items():
        shown = next(item["amount"] for item in history.looks[home, "/v1/balances"][-1]["answer"] if item["member"] == member)
        if not books[member] == shown == audit["balances"][member]:
            yield f"{member}: certificates {books[member]}, handset {shown}, audit {audit['balances'][member]}"


PROMISES = [
    a_taking_has_five_true_signatures,
    completed_means_that_the_payee_holds_it,
    an_outcome_never_changes,
    a_number_has_one_order,
    money_moves_once_and_only_if_asked_and_not_refused_or_released,
    no_balance_passes_its_limit,
    every_audit_sums_to_zero,
    nothing_completes_without_a_quorum,
    only_what_cannot_be_afforded_is_refused,
    only_what_was_cancelled_is_released,
    a_balance_that_is_shown_is_not_stale,
    in_the_end_every_payment_is_ended_and_received,
    in_the_end_handsets_and_audit_agree_with_the_certificates,
]
