"""Checks the promises of docs/monthly.md, docs/neighbours.md, docs/sales.md and life's changes from outside, while nodes fail.

    python3 tests/outside/seasons.py target/release/harrow PLAY FOLDER [--speed 40] [--port 17000] [--seed 1] [--marks]

These plays make payments and texts that no client keyed in by themselves, so each judges its own record, FOLDER/record.jsonl.
It needs Python 3.11, libfaketime, and a date after the 2nd of a month. It exits with 1 for a breach, and with 2 if the play could not be played out.
"""

import sys

sys.dont_write_bytecode = True

import argparse
import json
import random
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Any

from book_stories import TWO_WARDS
from stories import MEMBERS, PLACES, audits, ends, pays, puts_back
from valley import PIN, Handset, Node, NotStaged, Valley, together

FAKETIME = "/usr/$LIB/faketime/libfaketimeMT.so.1"


class Play(Valley):
    """Nobody confirms a held payment unless the play says so."""

    # A statement may then be in the order of the relays' dates, and not of its handset's.
    had_wrong_clock = False

    def open(self, seed: int) -> None:
        self.founded_s, self.dice, self.breaches, self.cases = time.time(), random.Random(seed), 0, 0
        for handset in self.handsets.values():
            handset.answer_held = lambda: None
        for node in self.nodes():
            node.tap()
        self.begin()

    def holds(self, what: str, got: Any, wanted: Any = True) -> None:
        self.expect("seasons", what, got, wanted)
        self.cases, self.breaches = self.cases + 1, self.breaches + (got != wanted)
        print(f"{self.now():7.0f} s", f"kept: {what}" if got == wanted else f"BROKEN: {what}: {got}, and not {wanted}", flush=True)

    def comes_to(self, what: str, read: Callable[[], Any], wanted: Any = True, hours: float = 3) -> None:
        self.wait_for(lambda: read() == wanted or self.sleep(30), hours)
        self.holds(what, read(), wanted)

    def month(self, later: int) -> str:
        first = datetime.fromtimestamp(self.founded_s, UTC)
        years, month = divmod(first.month - 1 + later, 12)
        return f"{first.year + years}-{month + 1:02}"

    def leap(self, later: int, day: int, hour: int = 6) -> None:
        """Months go by the machine's calendar, so the radios' clocks leap `speed` times as far."""
        date = datetime.fromisoformat(f"{self.month(later)}-{day:02}T{hour:02}:00+00:00")
        self.environment |= {"LD_PRELOAD": FAKETIME, "FAKETIME": f"+{date.timestamp() - time.time():.0f}", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
        self.set_date(0)

    @contextmanager
    def storm(self, handsets: list[Handset]) -> Iterator[None]:
        """Meanwhile a relay or one of those handsets is killed, paused or cut off one way, about every three minutes."""
        is_over = threading.Event()

        def rage() -> None:
            while not is_over.wait(self.dice.uniform(30, 150) / self.speed):
                node = self.dice.choice(self.dice.choice([list(self.relays.values()), handsets]))
                cut = partial(cuts, node, self.dice.choice(["in", "out"])), partial(cuts, node, None)
                stop, start = self.dice.choice([(node.kill, node.start), (node.pause, node.resume), cut])
                with node.talking:
                    stop(), self.sleep(self.dice.uniform(5, 150)), start()

        thread = threading.Thread(target=rage)
        thread.start()
        try:
            yield
        finally:
            is_over.set(), thread.join()


def cuts(node: Node, way: str | None) -> None:
    node.lost_way = way
    node.did("cut", way=way)


def get(handset: Handset, path: str, member: str | None = None) -> Any:
    return handset.insist("GET", f"/v1/{path}", member=member)


def post(handset: Handset, path: str, body: Any = None, member: str | None = None) -> Any:
    return handset.insist("POST", f"/v1/{path}", body or {}, member)


def status(handset: Handset, path: str, body: Any = None, member: str | None = None) -> int | None:
    """Of one try."""
    with handset.talking:
        handset.ask("POST", f"/v1/{path}", body or {}, member or handset.members[0])
        return handset.status


def paid(handset: Handset, payer: str, member: str | None = None) -> list[int]:
    return sorted(it["amount"] for it in get(handset, "takings", member) if it["payer"] == payer)


def pending(handset: Handset) -> list[tuple[int, str]]:
    return sorted((it["amount"], it["waiting"]) for it in get(handset, "payments") if it["state"] == "pending")


def books_agree(valley: Play, balances: dict[str, int], months: list[str]) -> None:
    """The play's own sums, the relays' disks, the desk's audit and report, and each member's balance and statements."""
    together(lambda member: post(valley.home[member], "account/check", member=member), [it for it in balances if valley.home[it].process])
    audits(valley)
    for name, audit in ("desk", get(valley.desk, "steward/audit")), ("disks", valley.audit()):
        valley.holds(f"the audit by the {name}", [{it: audit["balances"].get(it, 0) for it in balances}, audit["findings"]], [balances, []])
    reports = {month: {it["member"]: it for it in get(valley.desk, f"steward/report?month={month}&zone=UTC")["accounts"]} for month in months}
    valley.holds("the last report", {it: reports[months[-1]].get(it, {"closing": 0})["closing"] for it in balances}, balances)
    for member in [it for it in balances if valley.home[it].process]:
        handset = valley.home[member]
        valley.comes_to(f"{member}'s checked balance", lambda: [get(handset, "account", member)[it] for it in ("checked", "balance")], [True, balances[member]])  # noqa: B023
        valley.wait_for(lambda: not get(handset, "statement", member)["unlisted"] or valley.sleep(60), 0.5)  # noqa: B023
        whole = get(handset, "statement", member)
        times, dates = ([it[name] or it["at_s"] for it in whole["lines"]] for name in ("at_s", "made_s"))
        times = dates if valley.had_wrong_clock and dates == sorted(dates, reverse=True) else times
        valley.holds(f"{member}'s statement, with {whole['unlisted']} unlisted, has the newest first", times, sorted(times, reverse=True))
        valley.holds(f"{member}'s statement adds up", whole["opening"] + whole["unlisted"] + sum(it["amount"] for it in whole["lines"] if it["moved"]), balances[member])
        for month in months:
            summary, account = get(handset, f"statement?month={month}&zone=UTC", member)["summary"], reports[month].get(member, {})
            known = {name: it for name, it in summary.items() if it is not None and name in ("opening", "closing")}
            valley.holds(f"{member}'s {month}, {list(summary.values())}, agrees with the report", known, {name: account.get(name, 0) for name in known})


def months(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Ann pays wages and rent, and Cat pays dues. Ann is restored in the second month, and Cat is put back to an old image."""
    def wages(month: int) -> Any:
        sheet = f"name,amount,note\nbob,{10 + month}.01,\ncat,{20 + month}.02,\ndan,{3 + month}.03,hay\ndan,{3 + month}.03,straw\n"
        return post(ann, f"pay-sheet?name=Wages{month}&accept=true", sheet)

    def all_is_paid(months: int) -> None:
        wanted = [sorted([1001 + 100 * it for it in range(months)] + [5000] * months), [2002 + 100 * it for it in range(months)],
                  sorted([303 + 100 * it for it in range(months)] * 2), [200] * months]
        read = lambda: [paid(bob, "ann"), paid(cat, "ann"), paid(farm, "ann", "dan"), paid(sam, "cat")]
        valley.comes_to(f"each line and instalment of {months} months is paid once", read, wanted)
        valley.comes_to("nothing stays pending", lambda: pending(ann) + pending(cat), [], 1)

    post(ann, "standing-orders", {"payee": "bob", "amount": 5000, "note": "Rent", "day": 1, "first_month": valley.month(0)})
    post(cat, "standing-orders", {"payee": "sam", "amount": 200, "note": "Dues", "day": 2, "first_month": valley.month(0)})
    with valley.storm([ann, bob, cat]):
        wages(0)
        valley.holds("the sheet again", wages(0)["count"], 0)
        bill = post(bob, "bills", {"id": 1, "customer": "dan", "amount": 500, "note": "Firewood"})
        all_is_paid(1)
    backup, image = ann.save_backup(), cat.copy_disk()
    audits(valley)

    valley.leap(1, 3)
    with valley.storm([ann, bob, cat]):
        wages(1)
        valley.stage("bob has the second month's", lambda: len(paid(bob, "ann")) >= 4 and len(paid(sam, "cat")) == 2 or valley.sleep(10))
    ann.recover(backup), puts_back(cat, image)
    valley.holds("the restored order is paused", [it["paused"] for it in get(ann, "standing-orders")], [True])
    wages(1), wages(0)
    post(ann, f"standing-orders/{get(ann, 'standing-orders')[0]['id']}/keep")
    with valley.storm([ann, bob]):
        valley.comes_to("the bill has not lapsed", lambda: [it["owed"] for it in get(farm, "bills", "dan")["to_pay"]], [500], 1)
        pays(valley, farm, "bob", 200, "dan", sale=bill["number"])
        all_is_paid(2)
    for order in get(cat, "standing-orders"):
        post(cat, f"standing-orders/{order['id']}/keep")
    audits(valley)

    valley.leap(2, 3)
    wages(2)
    valley.stage("bob has the third month's", lambda: len(paid(bob, "ann")) >= 6 or valley.sleep(10))
    ann.recover()
    wages(2), wages(1)
    post(ann, "standing-orders", {"payee": "bob", "amount": 5000, "note": "Rent", "day": 1, "first_month": valley.month(2)})
    with valley.storm([ann, bob, cat]):
        valley.holds("the bill's rest", [it["owed"] for it in get(farm, "bills", "dan")["to_pay"]], [300])
        pays(valley, farm, "bob", 300, "dan", sale=bill["number"])
        all_is_paid(3)
    valley.holds("the bill is paid", [get(bob, "sales/1")["state"], get(bob, "bills")["sent"], get(farm, "bills", "dan")["to_pay"]], ["paid", [], []])
    balances = {"sam": 600, "bob": 18_803, "cat": 5706, "dan": 1918, "eve": 0, "ann": -27_027}
    books_agree(valley, balances, [valley.month(it) for it in range(3)])
    dues = get(sam, f"steward/dues?payee=sam&amount=200&first_month={valley.month(0)}")
    valley.holds("the dues", [dues["collected"], {it["member"]: it["owes"] for it in dues["owing"]}], [600, dict.fromkeys(["ann", "bob", "dan", "eve"], 600)])


def new_key(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Ann pays wages, rent and a bill, and is moved to a new key. Then Bob is restored to before the bill was paid."""
    def gives_again() -> None:
        post(ann, "pay-sheet?name=Wages&accept=true", "name,amount\ncat,7.01\ndan,7.02\n")
        post(ann, "standing-orders", {"payee": "bob", "amount": 5000, "note": "Rent", "day": 1, "first_month": valley.month(0)})
        for order in get(ann, "standing-orders"):
            post(ann, f"standing-orders/{order['id']}/keep")
        valley.comes_to("the rent is keyed in", lambda: any(it["amount"] == 5000 for it in get(ann, "payments")), hours=1)
        valley.comes_to("nothing stays pending", lambda: pending(ann), [], 1)

    def owed() -> list[int]:
        return [it["owed"] for it in get(ann, "bills")["to_pay"]]

    bills = [post(bob, "bills", {"id": it, "customer": "ann", "amount": it, "note": "Firewood"}) for it in (900, 800)]
    valley.comes_to("the bills come", lambda: sorted(owed()), [800, 900])
    backups = ann.save_backup(), bob.save_backup()
    gives_again(), pays(valley, ann, "bob", 900, sale=bills[0]["number"]), pays(valley, ann, "bob", 300, sale=bills[1]["number"])
    audits(valley)
    sam.amend("relocate", member="ann", home="East"), sam.amend("rename", member="cat", name="kit"), sam.amend("rename", member="kit", name="cat")
    with ann.talking:
        ann.start_blank()
        slip = json.loads(ann.call("POST", "/v1/recovery/move", {"words": valley.words["ann"]})[1])["slip"]
        sam.amend("move", proof=slip)
        ann.kill(), ann.recover(backups[0], charter=sam.insist("GET", "/v1/charter", raw=True))
    gives_again()
    valley.holds("each is paid once", [paid(cat, "ann"), paid(farm, "ann", "dan"), paid(bob, "ann")], [[701], [702], [300, 900, 5000]])
    valley.comes_to("the restored customer owes only the rest", owed, [500], 1)
    valley.leap(1, 3)
    valley.comes_to("the next month's rent", lambda: paid(bob, "ann"), [300, 900, 5000, 5000])
    bob.recover(backups[1])
    valley.comes_to("the restored seller is owed only the rest", lambda: [(it["owed"], it["may_be_paid"]) for it in get(bob, "bills")["sent"]], [(500, False)], 2)
    books_agree(valley, {"sam": 0, "ann": -12_603, "bob": 11_200, "cat": 701, "dan": 702, "eve": 0}, [valley.month(0), valley.month(1)])


def doubts(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Three tenants' orders that must ask or stop, and Bob's refund of last month's sale. Dan's account is closed in favour of his housemate."""
    def rent(handset: Handset, amount: int, month: int = 0) -> Any:
        return post(handset, "standing-orders", {"payee": "sam", "amount": amount, "note": "Rent", "day": 1, "first_month": valley.month(month)})

    def rents() -> list[list[int]]:
        return [paid(sam, it) for it in ("ann", "cat", "dan")]

    sam.amend("deputy", slip=post(bob, "succession")["slip"])
    order, _, _ = rent(ann, 1000), rent(cat, 2000), rent(farm, 300)
    pays(valley, ann, "dan", 1000), pays(valley, ann, "bob", 450, sale=bob.sell(450)["number"])
    valley.comes_to("the first month's rents", rents, [[1000], [2000], [300]])
    post(ann, f"standing-orders/{order['id']}/stop"), rent(ann, 1100)
    sam.amend("leave", member="dan", leaving=True)
    terms = {"member": "dan", "heir": "eve", "amount": 700}
    valley.stage("the deputy signs", lambda: status(bob, "succession/consent", terms) == 200 or valley.sleep(60))
    slip = post(bob, "succession/consent", terms)["slip"]
    valley.stage("the desk closes it", lambda: status(sam, "steward/close", {"slip": slip}) == 200 or valley.sleep(60))
    valley.holds("an order that is set up again pays no month twice", rents(), [[1000], [2000], [300]])
    audits(valley)
    image = bob.copy_disk()
    cat.kill(), valley.leap(1, 3)
    refund = {"payer": "ann", "seq": get(bob, "takings")[0]["seq"], "id": 77, "amount": 150}
    post(bob, "refunds", refund), ends(valley, bob, 77, "completed")
    valley.comes_to("the second month's rents", rents, [[1000, 1100], [2000], [300]])
    ann.recover(), rent(ann, 1200, 1)
    valley.comes_to("a month whose sum has changed is held", lambda: pending(ann), [(1200, "confirmation")], 2)
    post(ann, f"payments/{get(ann, 'payments')[0]['id']}/release")
    valley.comes_to("and can be cancelled", lambda: pending(ann), [], 1)
    audits(valley)
    valley.leap(2, 3), cat.start(), puts_back(bob, image), post(bob, "refunds", refund)
    valley.comes_to("the third month's rents", rents, [[1000, 1100, 1200], [2000, 2000], [300]], 2)
    valley.comes_to("the month that was missed is held", lambda: pending(cat), [(2000, "confirmation")], 1)
    valley.comes_to("a closed account's order and a refund's repeat end", lambda: pending(farm) + pending(bob), [], 1)
    books_agree(valley, {"sam": 7600, "ann": -4600, "bob": 300, "cat": -4000, "dan": 0, "eve": 700}, [valley.month(it) for it in range(3)])


def closure(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Cat vanishes with a payment on its way to her. Eve, of another ward and with no credit, is her heir. Then Cat turns up."""
    def outcome(handset: Handset, member: str, amount: int) -> str:
        id = handset.pay("ann", amount, member)
        ends(valley, handset, id, "completed", "refused", "released", member=member)
        return handset.find("payments", member, id=id)["state"]

    def consent(amount: int) -> str:
        terms = {"member": "cat", "heir": "eve", "amount": amount}
        valley.stage("the deputy signs", lambda: status(bob, "succession/consent", terms) == 200 or valley.sleep(60))
        return post(bob, "succession/consent", terms)["slip"]

    del farm.answer_held, cat.answer_held
    sam.amend("deputy", slip=post(bob, "succession")["slip"])
    pays(valley, ann, "cat", 3000)
    cat.kill()
    id = ann.pay("cat", 701)
    valley.stage("the quorum signs", lambda: ann.find("payments", id=id, waiting="receipt"))
    image = farm.copy_disk()
    sam.amend("leave", member="cat", leaving=True)
    short, slip = consent(3000), consent(3701)
    with valley.storm([farm, ann]):
        valley.stage("the desk closes it", lambda: status(sam, "steward/close", {"slip": short}) == 200 or status(sam, "steward/close", {"slip": slip}) == 200 or valley.sleep(60))
        sam.restart()
        valley.holds("the slip is good once", post(sam, "steward/close", {"slip": slip}), None)
        # Until then the old terms may apply.
        valley.comes_to("the closure is in force", lambda: [it["in_force"] for it in get(sam, "steward")["amendments"] if it.get("heir")], [True], 1)
        valley.holds("the heir spends a part", outcome(farm, "eve", 1000), "completed")
    puts_back(farm, image)
    valley.holds("the heir's old image spends more than is left, and then all", [outcome(farm, "eve", it) for it in (2702, 2701)], ["refused", "completed"])
    books_agree(valley, {"sam": 0, "ann": 0, "bob": 0, "cat": 0, "dan": 0, "eve": 0}, [valley.month(0)])
    # A payment that is pending as a month ends may be in different months of a statement and of the report.
    backup = sam.save_backup()
    cat.start()
    valley.comes_to("her handset turns up, and is given the last payment", lambda: paid(cat, "ann"), [701, 3000])
    valley.leap(1, 3)
    sam.recover(backup), farm.recover()
    sam.amend("leave", member="cat", leaving=False)
    valley.holds("the slip is no good once she is back", post(sam, "steward/close", {"slip": slip}), None)
    valley.sleep(600)
    valley.holds("she starts from zero", [outcome(cat, "cat", it) for it in (50_001, 50_000)], ["refused", "completed"])
    valley.holds("the heir's blank handset spends it again", outcome(farm, "eve", 1), "refused")
    books_agree(valley, {"sam": 0, "ann": 50_000, "bob": 0, "cat": -50_000, "dan": 0, "eve": 0}, [valley.month(0), valley.month(1)])


def borrowing(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Ann pays from a spare and from her own handset at once. Then Bob borrows it, and moves house."""
    def borrow(member: str) -> None:
        with spare.talking:
            valley.stage("the spare is blank", lambda: b'"blank":true' in spare.call("GET", "/v1/household")[1], 1)
            steps = ("words", {"words": valley.words[member], "new_pin": PIN}), ("finish?guest=true", b"")
            valley.holds(f"{member} borrows it", [spare.call("POST", f"/v1/recovery/{step}", body)[0] for step, body in steps], [200, 200])
            spare.members, spare.sessions, spare.shown = [member], {}, {}
            valley.stage("the spare has started", lambda: spare.call("GET", "/v1/status")[0] == 200, 2)

    def confirms(*handsets: Handset) -> bool:
        for handset in handsets:
            Handset.answer_held(handset)
        return not any(map(pending, handsets))

    def hand_back() -> None:
        with spare.talking:
            post(spare, "hand-back")
            spare.members = []
            valley.comes_to("the spare is blank", lambda: b'"blank":true' in spare.call("GET", "/v1/household")[1], hours=1)
        valley.holds("nothing of the guest is left", [it.name for it in spare.folder.rglob("*") if it.is_file() and b"guest's secret" in it.read_bytes()], [])

    spare.start_blank()
    pays(valley, ann, "bob", 100)
    borrow("ann")
    sheet = "name,amount\ncat,7.01\ndan,7.02\n"
    with valley.storm([spare, ann]):
        for amount in 200, 201, 202:
            spare.pay("bob", amount, note="guest's secret"), ann.pay("bob", amount + 100)
        post(spare, "pay-sheet?name=Wages&accept=true", sheet)
        valley.comes_to("all of both handsets' payments end", lambda: confirms(spare, ann))
    valley.holds("each is paid once", paid(bob, "ann"), [100, 200, 201, 202, 300, 301, 302])
    refused = {"standing-orders": {"payee": "bob", "amount": 1}, "offers": {"body": "x"}, "bills": {"id": 4, "customer": "bob", "amount": 5}}
    valley.holds("a guest only pays", [status(spare, *it) for it in refused.items()], [422] * 3)
    hand_back()
    post(ann, "pay-sheet?name=Wages&accept=true", sheet)
    valley.comes_to("her own handset's sheet ends", lambda: pending(ann), [])
    valley.holds("the sheet is paid once", [paid(cat, "ann"), paid(farm, "ann", "dan")], [[701], [702]])
    valley.holds("her own handset goes on", get(ann, "account")["stood_down"], False)
    borrow("bob")
    valley.holds("the next guest sees nothing of the last", get(spare, "payments"), [])
    sam.amend("relocate", member="bob", home="West")
    with valley.storm([spare, bob]):
        spare.pay("ann", 50), bob.pay("ann", 51), cat.pay("bob", 52)
        id = cat.text("bob", "How is the new house?")
        valley.comes_to("the mover pays and is paid", lambda: confirms(spare, bob, cat))
        valley.comes_to("the mover gets a text", lambda: bool(cat.find("texts", id=id, delivered=True)))
    hand_back()
    valley.comes_to("the mover's village", lambda: get(bob, "village")["village"], "West")
    books_agree(valley, {"sam": 0, "ann": -2908, "bob": 1557, "cat": 649, "dan": 702, "eve": 0}, [valley.month(0)])


def neighbours(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Sam, Ann and the farm are in one village."""
    def offers(handset: Handset) -> list[str]:
        return sorted(it["body"] for it in get(handset, "offers")["lines"])

    def choir(handset: Handset, writer: str) -> list[str]:
        return [text["body"] for group in get(handset, "groups") for text in group["texts"] if text["sender"] == writer]

    lines = {body: post(ann, "offers", {"body": body}) for body in "abcde"}
    valley.holds("a sixth offer, one that is too long, and a renewal", [status(ann, "offers", {"body": it}) for it in ("f", "x" * 101, "e")], [422, 422, 200])
    post(ann, "calls/wardens", {"wardens": ["bob", "dan"]})
    backup, written = ann.save_backup(), {"ann": [], "cat": []}
    with valley.storm([ann, bob, cat, farm]):
        for n in range(8):
            for writer in ann, cat:
                body = {"id": 10_000 + 100 * n, "name": "Choir", "members": [it for it in ("ann", "bob", "cat", "dan") if it != writer.name], "body": f"{writer.name} {n}"}
                if post(writer, "groups", body) is not None:
                    written[writer.name].append(body["body"])
                post(writer, "groups", body)
        valley.holds("every group text is taken", list(map(len, written.values())), [8, 8])
        for reader in ann, bob, cat, farm:
            valley.comes_to(f"{reader.name} has each once and in order", lambda: {it: choir(reader, it) for it in written}, written)  # noqa: B023
    valley.holds("all have one group", [len(get(it, "groups")) for it in (ann, bob, cat, farm)], [1] * 4)
    valley.comes_to("the neighbours have the offers", lambda: [offers(sam), offers(farm)], [list("abcde")] * 2)

    bob.kill()
    post(ann, "calls", {"id": 1, "body": "Fallen"}), ann.restart(), post(ann, "calls", {"id": 1, "body": "Fallen"})
    valley.comes_to("the call is stored by the warden who is on", lambda: [it["stored"] for it in get(ann, "calls")["made"]], [["dan"]], 1)
    farm.restart(), bob.start()
    valley.comes_to("each warden has it once", lambda: [[it["body"] for it in get(warden, "calls")["received"]] for warden in (bob, farm)], [["Fallen"]] * 2)
    post(bob, "calls/close", {"caller": "ann", "id": get(bob, "calls")["received"][0]["id"]}), bob.restart()
    valley.comes_to("the caller learns who has seen it", lambda: [it["answered"] for it in get(ann, "calls")["made"]], [["bob"]])
    valley.holds("three calls a day", [ann.restart() or status(ann, "calls", {"id": it, "body": "Again"}) == 200 for it in (2, 3, 4)], [True, True, False])

    image = farm.copy_disk()
    post(ann, f"lines/{lines['a']['id']}/withdraw"), post(sam, f"steward/lines/{lines['b']['id']}/remove")
    valley.comes_to("a withdrawal and a removal spread", lambda: [offers(it) for it in (sam, ann, farm)], [list("cde")] * 3)
    puts_back(farm, image), ann.recover(backup)
    valley.comes_to("neighbours give the lines back, and no withdrawn one", lambda: [offers(it) for it in (sam, ann, farm)], [list("cde")] * 3)
    post(ann, "calls/wardens", {"wardens": ["bob"]}), post(ann, "calls", {"id": 1, "body": "Fire"})
    valley.comes_to("a recovered handset's call reaches its warden", lambda: "Fire" in [it["body"] for it in get(bob, "calls")["received"] if it["open"]], hours=1)
    post(ann, "groups", {"id": 20_000, "name": "Choir", "members": ["bob", "cat", "dan"], "body": "ann 8"})
    valley.comes_to("a recovered handset's group goes on", lambda: choir(bob, "ann"), [*written["ann"], "ann 8"])


def till(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """All of Bob's sales have one price, and every other one is paid. His till is put back twice, while some are open."""
    numbers, bought = [], {}

    def trade() -> list[dict[str, Any]]:
        sales = [bob.sell(450) for _ in range(6)]
        numbers.extend(it["number"] for it in sales)
        return sales

    def buy(sales: list[dict[str, Any]]) -> None:
        for sale, customer in zip(sales[::2], (ann, cat, sam)):
            customer.pay("bob", 450, sale=sale["number"])
            bought[sale["id"]] = customer.name

    def judge(sales: list[dict[str, Any]]) -> None:
        def read() -> list[list[str]]:
            shown = [get(bob, f"sales/{it['id']}") for it in sales]
            wrong = [it for it in shown if it["state"] == "paid" and it["id"] not in bought]
            if wrong:
                valley.holds("the unpaid sales that are shown as paid", wrong, [])
            return [[part["customer"] for part in it["payments"] if it["state"] == "paid"] + ["may be paid"] * it["may_be_paid"] for it in shown]

        valley.comes_to("each sale is paid by its own payment alone", read, [[bought[it["id"]]] if it["id"] in bought else [] for it in sales])
        valley.comes_to("nothing stays pending", lambda: pending(ann) + pending(cat) + pending(sam), [])

    with valley.storm([ann, cat]):
        buy(first := trade()), judge(first)
        second = trade()
        image, backup = bob.copy_disk(), bob.save_backup()
        buy(second), judge(second), trade()
    taking = get(bob, f"sales/{second[0]['id']}")["payments"][0]
    refund = {"payer": "ann", "seq": taking["seq"], "id": 77, "amount": 150}
    post(bob, "refunds", refund), ends(valley, bob, 77, "completed")
    for restore in partial(puts_back, bob, image), partial(bob.recover, backup):
        restore()
        with valley.storm([ann, cat, bob]):
            buy(later := trade()), judge(first + second + later)
            post(bob, "refunds", refund)
            valley.comes_to("the refund's repeat ends", lambda: pending(bob), [])
    valley.holds("no number is given out twice", len(set(numbers)), len(numbers))
    books_agree(valley, {"sam": -1800, "ann": -1650, "bob": 5250, "cat": -1800, "dan": 0, "eve": 0}, [valley.month(0)])


def main(usage: str | None, *stories: Callable[..., None]) -> None:
    plays = {it.__name__: it for it in stories}
    parser = argparse.ArgumentParser(description=usage, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("harrow", type=lambda path: Path(path).resolve())
    parser.add_argument("play", choices=plays)
    parser.add_argument("folder", type=lambda path: Path(path).resolve())
    parser.add_argument("--marks", action="store_true")
    for name, default in {"seed": 1, "speed": 40, "port": 17000}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    places = TWO_WARDS if options.play == "closure" else PLACES
    valley = Play(options.harrow, options.folder, options.speed, options.port, places, MEMBERS, spares=[("spare", "West")], has_marks=options.marks)
    try:
        valley.open(options.seed)
        plays[options.play](valley, *valley.handsets.values())
    except NotStaged:
        traceback.print_exc()
        sys.exit(2)
    finally:
        valley.close()
    print(f"{valley.breaches} of {valley.cases} cases broke a promise")
    sys.exit(bool(valley.breaches))


if __name__ == "__main__":
    main(__doc__, months, new_key, doubts, closure, borrowing, neighbours, till)
