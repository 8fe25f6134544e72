"""Sales and refunds at the till: what the members do, and the promises about it. The checks are as in `money`."""

import time
from collections import Counter

from storm import LOOK_EVERY_S, STALLHOLDER
from valley import Valley

# In the valley's time. A refund is asked for again and again, so that some of the asking meets a blank or restored disk.
REFUND_EVERY_S = 240


def plan_sales(valley, dice, options, requests):
    """Each as (time, sale, payments, whether it is refunded). No other payment between the two members has its price."""
    members, span = list(valley.homes), options.minutes * 60
    households = Counter(valley.homes.values())
    # The record has one till for each handset.
    others = [member for member in members[1:] if households[valley.homes[member]] == 1 and member not in valley.guests.values()]
    sellers = [STALLHOLDER] * 4 + dice.sample(others, 4)
    used = {body.get("amount") for plan in requests.values() for _, _, body in plan if body}
    prices = dice.sample([price for price in range(2, 2000, 2) if not {price, price - 1} & used], options.sales)
    plans = []
    for price in prices:
        at, seller = dice.uniform(0, span * 2 / 3), dice.choice(sellers)
        customers = dice.sample([member for member in members if member != seller], dice.choice([1, 1, 1, 2]))
        payments = [{"id": dice.getrandbits(52), "payer": customer, "payee": seller, "amount": price - (dice.random() < 0.1)}
                    for customer in customers]
        # An older sale at the same price, which nobody pays.
        plans.append((at, {"id": dice.getrandbits(52), "seller": seller, "amount": price}, [], False))
        plans.append((at + 5, {"id": dice.getrandbits(52), "seller": seller, "amount": price}, payments, dice.random() < 0.6))
    return plans


def insist(node, path, body, is_over):
    """Repeats a request until it is answered, or the disk that may have taken it is lost."""
    disks_lost = node.disks_lost
    while not is_over.is_set():
        with node.talking:
            if node.disks_lost != disks_lost:
                return None
            if answer := node.ask("POST", path, body):
                return answer
        time.sleep(LOOK_EVERY_S / 4)


def sell(valley, plan, until_s, is_over):
    """Returns whether a refund is still to be asked for, since the payment has not come."""
    at, sale, payments, is_refunded = plan
    till = valley.nodes[valley.homes[sale["seller"]]]
    valley.sleep(at - valley.now())
    opened = insist(till, "/v1/sales", sale, is_over)
    for payment in payments if opened else []:
        insist(valley.nodes[valley.homes[payment["payer"]]], "/v1/payments", {**payment, "sale": opened["number"]}, is_over)
    is_owed = is_refunded
    while is_refunded and valley.now() < until_s and not is_over.is_set():
        is_owed &= not ask_for_refund(valley, payments[0])
        valley.sleep(REFUND_EVERY_S)
    return is_owed


def ask_for_refund(valley: Valley, payment: dict) -> bool:
    """Returns whether the till has the payment."""
    till = valley.nodes[valley.homes[payment["payee"]]]
    takings = [taking for taking in till.last_answers.get("/v1/takings") or []
               if all(taking[field] == payment[field] for field in ("payer", "payee", "amount"))]
    for taking in takings:
        till.ask("POST", "/v1/refunds", {"payer": taking["payer"], "seq": taking["seq"]})
    return bool(takings)


def paid_sales(look):
    return [sale for sale in look["answer"]["paid"] if sale["id"] is not None]


def a_sale_is_paid_only_by_the_payment_that_named_it(history):
    named = {(*request.purchase, request.sent.get("sale")) for request in history.payments.values()}
    for look in history.changes("/v1/till"):
        for sale in paid_sales(look):
            asked = history.sales[sale["id"]].sent
            bought = sale["customer"], asked["seller"], asked["amount"]
            if history.paid.get((sale["customer"], sale["seq"])) != bought or (*bought, sale["number"]) not in named:
                yield f"{look['node']} showed {sale}"


def a_till_counts_a_payment_once(history):
    for look in history.changes("/v1/till"):
        till = look["answer"]
        total = sum(history.paid.get(key, (0, 0, 0))[2] for key in {(it["customer"], it["seq"]) for it in till["paid"] if not it["recovered"]})
        if total != till["total"] or len({sale["id"] for sale in paid_sales(look)}) < len(paid_sales(look)):
            yield f"{look['node']} showed a total of {till['total']} for {total} at {look['t']:.0f} s"


def a_taking_is_refunded_once(history):
    takings = {(row["sent"]["payer"], row["sent"]["seq"]) for row in history.rows if row.get("path") == "/v1/refunds"}
    owed = Counter((payee, payer, amount) for payer, payee, amount in map(history.paid.get, takings))
    yield from (f"{refund} was paid {count} times" for refund, count in Counter(history.paid.values()).items() if count > owed.get(refund, count))


def in_the_end_a_sale_that_was_paid_says_so(history):
    """Unless the till or the payer has lost a disk since, and the link with it."""
    for (node, path), looks in history.looks.items():
        for sale in looks[-1]["answer"]["waiting"] if path == "/v1/till" else []:
            opened = history.sales[sale["id"]]
            for request in history.payments.values():
                is_for_it = (*request.purchase[1:], request.sent.get("sale")) == (opened.sent["seller"], sale["amount"], sale["number"])
                is_kept = not any(history.lost_disk(device, opened.began) for device in (node, request.node))
                if is_for_it and is_kept and "completed" in request.outcomes:
                    yield f"{node} still waits for {sale}"


PROMISES = [
    a_sale_is_paid_only_by_the_payment_that_named_it,
    a_till_counts_a_payment_once,
    a_taking_is_refunded_once,
    in_the_end_a_sale_that_was_paid_says_so,
]
