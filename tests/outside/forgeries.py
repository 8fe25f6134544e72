"""For each promise, a change to a true record that breaks it. A check that does not then find more breaches is of no use."""

import copy

import checks
from history import VERDICTS, History

# Larger records are left alone, since each forgery reads the record again.
ROWS_MAX = 15_000


def shown(rows, path):
    """The answers that were recorded in full."""
    return [row for row in rows if row.get("path") == path and row.get("status") == 200 and "sent" not in row and "answer" in row]


def items(rows, path, **fields):
    return [item for row in shown(rows, path) for item in row["answer"] if fields.items() <= item.items()]


def last(rows, path, holds=bool):
    """The last answer of a handset that was still running at the end."""
    finals = {(row["node"], row["member"]): row["answer"] for row in shown(rows, path)}
    return [answer for answer in finals.values() if holds(answer)][0]


def row_with(rows, key):
    return [row for row in rows if row.get(key)][-1]


def sales(rows):
    return [sale for row in shown(rows, "/v1/till?since_s=0") for sale in row["answer"]["paid"]]


def drop(rows, path):
    for row in shown(rows, path):
        row["answer"].clear()


def unask(rows):
    """Has it that the first payment that was completed was refused, and never completed."""
    for item in items(rows, "/v1/payments", id=items(rows, "/v1/payments", state="completed")[0]["id"]):
        item.update(state="refused", waiting=None)


def pay_twice(rows):
    """A certificate is counted at a second number too, which the verifier is made to bear out."""
    taking = items(rows, "/v1/takings")[-1]
    verdict = copy.deepcopy(VERDICTS[taking["certificate"]])
    for order in verdict["certified"]:
        order["seq"] += 1000
    VERDICTS[taking["certificate"] + "00"] = verdict
    shown(rows, "/v1/takings")[-1]["answer"].append(taking | {"seq": taking["seq"] + 1000, "certificate": taking["certificate"] + "00"})


def pay_refund_twice(rows):
    refund = items(rows, "/v1/payments", note="Refund", state="completed")[0]
    takings = items(rows, "/v1/takings", payer=refund["payer"], amount=refund["amount"])
    rows.append(copy.deepcopy(shown(rows, "/v1/takings")[-1]) | {"answer": takings[:1]})
    pay_twice(rows)


def curb(rows, **terms):
    payer = items(rows, "/v1/takings")[0]["payer"]
    act = {"t": 0, "began": 0, "node": "desk", "path": "/v1/steward/limit", "status": 200, "sent": {"member": payer, **terms}, "answer": {"number": 99}}
    rows[1:1] = [act, {"t": -1, "in_force": {"name": payer, "number": 99}}]


def restored_payments(rows):
    """The first list of payments that a restored disk shows."""
    place = [n for n, row in enumerate(rows) if row.get("fault") == "new disk" and row["copy"]][0]
    return [row for row in shown(rows[place:], "/v1/payments") if row["node"] == rows[place]["node"]][0]["answer"]


def repeat(rows):
    place = [n for n, row in enumerate(rows) if row.get("path") == "/v1/payments" and "sent" in row and row["status"] == 200][0]
    rows.insert(place + 1, rows[place] | {"answer": rows[place]["answer"] | {"keyed_s": 1}})


def swap_bodies(rows):
    one, other = last(rows, "/v1/inbox", lambda inbox: len(inbox) > 1)[:2]
    for text in items(rows, "/v1/inbox"):
        text["body"] = {one["body"]: other["body"], other["body"]: one["body"]}.get(text["body"], text["body"])


def unpay_sales(rows):
    for sale in sales(rows):
        sale["id"] = None


def untell(rows):
    for row in shown(rows, "/v1/feed"):
        row["answer"]["notices"].clear()


def release_unasked(rows):
    for item in items(rows, "/v1/payments", id=items(rows, "/v1/payments", state="completed", refund_of=None)[-1]["id"]):
        item.update(state="released", waiting=None)


def overtake(rows):
    last(rows, "/v1/texts")[-1].update(delivered=False, overtaken=True)


def overtake_after_a_restore(rows):
    """A text is called overtaken by a later one, though that was written on a restored disk which held them both."""
    ids = [text["id"] for text in last(rows, "/v1/texts", lambda texts: len(texts) > 1 and texts[-1]["recipient"] == texts[-2]["recipient"])[-2:]]
    place = [n for n, row in enumerate(rows) if row.get("path") == "/v1/texts" and row.get("sent", {}).get("id") == ids[1]][0]
    fault = {"t": rows[place]["began"], "node": rows[place]["node"], "copy": "forged"}
    rows[place:place] = [fault | {"fault": "backup"}, fault | {"fault": "new disk"}]
    for text in items(rows, "/v1/texts", id=ids[0]):
        text.update(delivered=False, overtaken=True)
    for row in shown(rows, "/v1/inbox"):
        row["answer"][:] = [it for it in row["answer"] if it["body"] != text["body"]]


def postdate_checks(rows):
    """Each balance that was true when it was shown claims to hold the next day's payments too."""
    for account in (row["answer"] for row in shown(rows, "/v1/account")):
        account["checked_s"] = account["now_s"] + 86_400


# A promise with several forgeries must catch each.
FORGERIES = {
    "M1": lambda rows: drop(rows, "/v1/takings"),
    "M2": lambda rows: (taking := items(rows, "/v1/takings")[0]).update(certificate=taking["certificate"][:-4] + "0000"),
    "M3": lambda rows: last(rows, "/v1/payments").append(items(rows, "/v1/payments", state="completed")[0] | {"state": "released"}),
    "M4": lambda rows: last(rows, "/v1/takings").append(items(rows, "/v1/takings")[0] | {"amount": 7}),
    "M5": lambda rows: rows[0]["setup"]["limits"].update({items(rows, "/v1/takings")[0]["payer"]: 0}),
    "M6": lambda rows: row_with(rows, "audit")["audit"]["balances"].update(nobody=1),
    "M7": lambda rows: rows.extend({"t": 0, "node": seat, "fault": "kill"} for seat in rows[0]["setup"]["directory"]["wards"][0]["seats"][:3]),
    "M8": unask,
    "M9": [unask, release_unasked],
    "M10": lambda rows: last(rows, "/v1/payments")[0].update(state="pending"),
    "M11": lambda rows: rows[0]["setup"]["directory"]["wards"][0]["seats"].pop(),
    "R3": pay_twice,
    "R5": lambda rows: row_with(rows, "audit_alone")["audit_alone"].update(payments=0),
    "R6": lambda rows: [row["answer"].update(pending=7) for row in shown(rows, "/v1/account")],
    "R7": lambda rows: restored_payments(rows).clear(),
    "R13": lambda rows: last(rows, "/v1/statement")["lines"].append({"with": "nobody", "amount": -7, "moved": True}),
    "T1": lambda rows: drop(rows, "/v1/inbox"),
    "T2": lambda rows: (inbox := last(rows, "/v1/inbox")).append(inbox[0] | {"number": 999}),
    "T3": swap_bodies,
    "T4": [lambda rows: last(rows, "/v1/texts")[0].update(delivered=False), overtake, overtake_after_a_restore],
    "T6": lambda rows: last(rows, "/v1/inbox")[0].update(body="altered"),
    "S1": lambda rows: [sale for sale in sales(rows) if sale["id"]][0].update(number=-1),
    "S2": unpay_sales,
    "S3": lambda rows: last(rows, "/v1/till?since_s=0").update(total=7),
    "S4": pay_refund_twice,
    "S8": [pay_refund_twice, lambda rows: [sale.update(refunded=7) for sale in sales(rows)]],
    "B1": lambda rows: last(rows, "/v1/account", lambda it: it["checked"]).update(balance=7),
    "B2": lambda rows: last(rows, "/v1/balances")[0].update(amount=7),
    "B3": [
        lambda rows: [row["answer"].update(checked=False, stood_down=False) for row in shown(rows, "/v1/account")],
        lambda rows: [row["answer"].update(checked=False, stood_down=True) for row in shown(rows, "/v1/account")],
        lambda rows: last(rows, "/v1/account", lambda it: it["checked"]).update(stood_down=True),
    ],
    "B4": lambda rows: [row["answer"].update(checked=True) for row in shown(rows, "/v1/account")],
    "B5": lambda rows: last(rows, "/v1/statement").update(unlisted=7),
    "B6": postdate_checks,
    "A1": lambda rows: last(rows, "/v1/payments").clear(),
    "A2": repeat,
    "A4": untell,
    "A5": lambda rows: rows.append({"t": 0, "node": "r0", "fault": "died", "code": 101}),
    "A6": lambda rows: row_with(rows, "sent").update(status=400),
    "W1": lambda rows: curb(rows, frozen=True),
    "W2": lambda rows: curb(rows, limit=0),
    "C2": lambda rows: [row for row in shown(rows, "/v1/balances") if row["member"] == "eve"][0]["answer"][0].update(member="dan"),
    "D1": lambda rows: row_with(rows, "air")["air"].update(refused=1),
    "D2": lambda rows: row_with(rows, "air")["air"].update(longest_bytes=201),
}


def is_caught(id, forge, rows, verifier, verdicts):
    forged = copy.deepcopy(rows)
    try:
        forge(forged)
    except IndexError:
        # This record has nothing of the kind to forge.
        return False
    return bool(set(checks.judge(History(forged, verifier), [id])[id][1]) - set(verdicts[id][1]))


def caught(rows, verifier, verdicts):
    """The promises for which a forgery of this record was caught."""
    found = set()
    for id in checks.IDS if len(rows) <= ROWS_MAX else []:
        asked = [row for row in rows if row.get("promise") == id]
        if id not in FORGERIES and not asked:
            continue
        forgeries = FORGERIES.get(id, lambda forged: forged.append(asked[0] | {"got": "something else"}))
        if all(is_caught(id, forge, rows, verifier, verdicts) for forge in (forgeries if isinstance(forgeries, list) else [forgeries])):
            found.add(id)
    return found
