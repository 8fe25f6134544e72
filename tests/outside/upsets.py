"""Checks from outside what restores, second handsets, false dates and crashes may do to a till, to sheets and to standing orders.

    python3 tests/outside/upsets.py target/release/harrow PLAY FOLDER [--speed 40] [--port 17000] [--seed 1] [--marks]

It needs what seasons.py does, and exits in the same way. In `restores` and `rivals` the seed draws every request and every fault.
"""

import sys

sys.dont_write_bytecode = True

import csv
import itertools
import re
import secrets
import subprocess
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from seasons import Play, books_agree, get, main, paid, pending, post, status
from stories import audits, pays, puts_back
from valley import DAY, HOUR, Handset, Node, together

STEPS, PRICE, FUNDS = 90, 450, 10_000


def tries(handset: Handset, path: str, body: Any = None) -> Any:
    """The answer to one try, if it was a 200."""
    return handset.ask("POST", f"/v1/{path}", body or {}, handset.members[0])


class Stall:
    """Ann sells to Cat and Sam, refunds them, and pays Bob. No two of her payments have one sum, so a sum that is taken twice was paid twice.

    She has no credit, and a first taking that covers all. Her first backup lacks that.
    """

    def __init__(self, valley: Play, handsets: list[Handset]) -> None:
        self.valley, self.dice, self.handsets, self.sums = valley, valley.dice, handsets, itertools.count(1)
        self.customers, self.bob = [valley.handsets[it] for it in ("cat", "sam")], valley.handsets["bob"]
        self.requests: list[tuple[str, Any]] = []
        self.sales: dict[int, int] = {}
        self.bought: dict[int, list[tuple[str, int]]] = {}
        self.refunds: dict[int, tuple[str, int, int]] = {}
        self.backups: list[Path] = []
        self.images: dict[Handset, list[Path]] = {it: [] for it in handsets}
        self.written = itertools.count()

    def request(self, handset: Handset, path: str, body: Any) -> Any:
        self.requests.append((path, body))
        return tries(handset, path, body)

    def pay(self, handset: Handset) -> None:
        self.request(handset, "payments", {"id": next(self.valley.ids), "payee": "bob", "amount": next(self.sums)})

    def sheet(self, handset: Handset) -> None:
        lines = "".join(f"bob,{it / 100:.2f},job {it}\n" for it in itertools.islice(self.sums, 3))
        self.request(handset, f"pay-sheet?name=Wages{next(self.valley.ids)}&accept=true", f"name,amount,note\n{lines}")

    def write(self, handset: Handset) -> None:
        tries(handset, "texts", {"id": next(self.valley.ids), "recipient": "cat", "body": f"text {next(self.written)}"})

    def repeat(self, handset: Handset) -> None:
        for path, body in self.dice.sample(self.requests, min(3, len(self.requests))):
            tries(handset, path, body)

    def sell(self, handset: Handset) -> None:
        for _ in range(3):
            customer, body = self.dice.choice(self.customers), {"id": next(self.valley.ids), "amount": PRICE}
            path, more = self.dice.choice([("sales", {})] * 3 + [(it, {"customer": customer.name}) for it in ("sales", "bills")])
            if sale := self.request(handset, path, body | more) if more else tries(handset, path, body):
                self.sales[sale["id"]] = sale["number"]

    def buy(self, _: Handset) -> None:
        unpaid = [it for it in self.sales.values() if it not in self.bought]
        for number in self.dice.sample(unpaid, min(2, len(unpaid))):
            customer, parts = self.dice.choice(self.customers), self.dice.choice([[PRICE]] * 3 + [[200], [200, 250]])
            self.bought[number] = [(customer.name, it) for it in parts]
            for amount in parts:
                customer.pay("ann", amount, sale=number)

    def refund(self, handset: Handset) -> None:
        if takings := [it for it in get(handset, "takings") if it["amount"] <= PRICE][:3]:
            taking, amount = self.dice.choice(takings), 100 + next(self.sums)
            self.refunds[amount] = taking["payer"], taking["seq"], taking["amount"]
            self.request(handset, "refunds", {"id": next(self.valley.ids), "payer": taking["payer"], "seq": taking["seq"], "amount": amount})

    def end_day(self, handset: Handset) -> None:
        tries(handset, "till/end-day")

    def save(self, handset: Handset) -> None:
        self.backups.append(handset.save_backup())
        self.images[handset].append(handset.copy_disk())

    def restart(self, handset: Handset) -> None:
        with handset.talking:
            handset.restart(self.dice.choice([0, 0, 0, -3 * DAY, -2 * HOUR, 2 * DAY]))
        self.valley.had_wrong_clock |= handset.clock_error_s != 0

    def restore(self, handset: Handset) -> None:
        """An image goes back only on the handset that it was taken from."""
        if self.images[handset] and self.dice.random() < 0.4:
            with handset.talking:
                puts_back(handset, self.dice.choice(self.images[handset]))
        else:
            handset.recover(self.dice.choice([None, *self.backups[-3:]]))
            self.images[handset] = []

    def add_backup(self, handset: Handset) -> None:
        if self.backups:
            with handset.talking:
                answer = handset.call("POST", "/v1/backup", self.dice.choice(self.backups).read_bytes(), {"Harrow-Session": handset.session("ann")})
                self.valley.holds("a handset in use takes a backup", answer[0], 200)
                handset.forget(None)
            self.pay_again(handset)

    def pay_again(self, handset: Handset) -> None:
        for shelf in get(handset, "shelves"):
            for payment in shelf["waiting"]:
                tries(handset, f"shelves/{shelf['id']}/payments/{payment['id']}/again")

    def take_back(self, handset: Handset) -> None:
        tries(handset, "account/take-back")

    def taken(self) -> Counter[tuple[str, int]]:
        return Counter((it.name, amount) for it in (self.bob, *self.customers) for amount in paid(it, "ann"))

    def shown_sales(self, handset: Handset) -> list[dict[str, Any]]:
        return [it for id in self.sales if (it := handset.ask("GET", f"/v1/sales/{id}", member="ann", quietly=True))]

    def look(self, handset: Handset) -> None:
        """What must hold at every moment."""
        holds, payments, sales = self.valley.holds, get(handset, "payments"), self.shown_sales(handset)
        texts, lines = get(handset, "texts"), get(handset, "till?since_s=0")["paid"]
        taken, inbox = self.taken(), [it["body"] for it in get(self.customers[0], "inbox") if it["body"].startswith("text")]
        refunded = Counter[tuple[str, int, int]]()
        for _, amount in taken.keys() & {(payer, amount) for amount, (payer, *_) in self.refunds.items()}:
            refunded[self.refunds[amount]] += amount
        wrong = {
            "paid twice": [it for it, count in taken.items() if count > 1],
            "completed and not held": [it for it in payments if it["state"] == "completed" and (it["payee"], it["amount"]) not in taken],
            "paid and shown as not": [it for it in payments if it["state"] in ("released", "refused") and (it["payee"], it["amount"]) in taken],
            "refused": [it for it in payments if it["state"] == "refused"],
            "refunded past the taking": [it for it, total in refunded.items() if total > it[2]],
            "green and not bought": [it for it in sales if it["state"] == "paid" and sum(part for _, part in self.bought.get(it["number"], [])) < PRICE],
            "listed twice": [it for it, count in Counter((it["customer"], it["seq"]) for it in lines).items() if count > 1],
            "delivered and not stored": [it for it in texts if it["delivered"] and it["body"].startswith("text") and it["body"] not in inbox],
            "stored twice": [it for it, count in Counter(inbox).items() if count > 1],
            "out of order": [] if len(self.handsets) > 1 else [it for it in itertools.pairwise(inbox) if int(it[0][5:]) > int(it[1][5:])],
        }
        holds(f"all that {handset.name} shows is true", {name: it for name, it in wrong.items() if it}, {})

    def trade(self) -> None:
        weights: dict[Callable[[Handset], None], int] = {
            self.pay: 3, self.sheet: 2, self.write: 4, self.repeat: 4, self.sell: 5, self.buy: 6, self.refund: 4, self.end_day: 1,
            self.save: 3, self.restart: 2, self.restore: 2, self.add_backup: 1, self.take_back: 1,
        }
        self.valley.desk.amend("limit", member="ann", limit=0)
        self.save(self.handsets[0])
        pays(self.valley, self.customers[0], "ann", FUNDS)
        with self.valley.storm([self.bob, *self.customers]):
            for step in self.dice.choices(list(weights), list(weights.values()), k=STEPS):
                handset = self.dice.choice(self.handsets)
                print(f"{self.valley.now():7.0f} s {handset.name}: {step.__name__}", flush=True)
                self.valley.note(step=step.__name__, on=handset.name)
                step(handset)
                self.look(handset)
                self.valley.sleep(self.dice.choice([0, 5, 30, 120, 240]))

    def answer_held(self, handset: Handset) -> list[tuple[int, str]]:
        """Ann asks each payee, as the page tells her to. A held refund can only be cancelled."""
        taken = self.taken()
        for it in get(handset, "payments"):
            if it["waiting"] == "confirmation" and ((it["payee"], it["amount"]) in taken or not tries(handset, f"payments/{it['id']}/confirm")):
                tries(handset, f"payments/{it['id']}/release")
        return pending(handset)

    def settle(self) -> None:
        valley, (handset, *others) = self.valley, self.handsets
        for other in others:
            other.kill()
            other.members = []
        with handset.talking:
            handset.restart(0)
        valley.comes_to("the customers' payments end", lambda: [pending(it) for it in self.customers], [[], []], 6)
        valley.comes_to("the till is checked", lambda: get(handset, "account")["checked"], hours=6)
        self.pay_again(handset)
        valley.comes_to("nothing stays pending", lambda: self.answer_held(handset), [], 6)
        self.look(handset)

        def unpaid() -> list[dict[str, Any]]:
            return [it for it in self.shown_sales(handset) if it["state"] != "paid" and sum(part for _, part in self.bought.get(it["number"], [])) >= PRICE]

        valley.comes_to("each sale that was paid says so", unpaid, [], 2)
        valley.holds("no number is given to two sales", len(set(self.sales.values())), len(self.sales))
        balances = Counter(dict.fromkeys(valley.home, 0))
        for name, amount in self.taken().elements():
            balances.update({name: amount, "ann": -amount})
        for name, amount in itertools.chain([("cat", FUNDS)], *self.bought.values()):
            balances.update({name: -amount, "ann": amount})
        books_agree(valley, dict(balances), [valley.month(0)])
        till = get(handset, "till?since_s=0")
        valley.holds("the till's total is its lines'", till["total"], sum(it["amount"] for it in till["paid"] if not it["recovered"]))
        self.look(handset)


def restores(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Ann's one handset is restarted with wrong clocks, put back to images, recovered and given old backups, while she trades."""
    stall = Stall(valley, [ann])
    stall.trade(), stall.settle()


def rivals(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """The same, with two handsets that both stay on. She uses either, and takes the account back and forth."""
    spare.recover(members=["ann"])
    stall = Stall(valley, [ann, spare])
    stall.trade(), stall.settle()


def rent(valley: Play, handset: Handset, month: int = 0) -> None:
    post(handset, "standing-orders", {"payee": "bob", "amount": 5000, "note": "Rent", "day": 1, "first_month": valley.month(month)})


def keeps(handset: Handset) -> None:
    for order in get(handset, "standing-orders"):
        tries(handset, f"standing-orders/{order['id']}/keep")


def rents_stay_at(valley: Play, what: str, count: int) -> None:
    read = partial(paid, valley.handsets["bob"], "ann")
    valley.wait_for(lambda: len(read()) >= count or valley.sleep(30), 3), valley.sleep(1500)
    valley.holds(what, read(), [5000] * count)


def false_dates(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Ann's clock is months ahead, and later the whole valley's is for a while. Meanwhile her handset is restored."""
    rent(valley, ann)
    rents_stay_at(valley, "the first month", 1)
    backup, image = ann.save_backup(), ann.copy_disk()
    ann.restart(62 * DAY * valley.speed)
    rents_stay_at(valley, "her own false date pays nothing", 1)
    ann.clock_error_s = 0
    valley.leap(1, 3)
    rents_stay_at(valley, "the valley's false date pays the next month early", 2)
    valley.leap(0, 28), puts_back(ann, image), keeps(ann)
    rents_stay_at(valley, "the date is corrected, and an image put back", 2)
    ann.recover(backup), keeps(ann)
    valley.leap(1, 3), keeps(ann)
    rents_stay_at(valley, "that month comes", 2)
    valley.leap(2, 3)
    valley.comes_to("the third month is paid, or asks", lambda: Handset.answer_held(ann) or len(paid(bob, "ann")) >= 3)
    rents_stay_at(valley, "the third month", 3)


def two_tenants(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Both of Ann's handsets have the order for her rent as each month begins, and both are given the month's sheet."""
    def wages(month: int) -> None:
        together(lambda it: tries(it, f"pay-sheet?name=Wages{month}&accept=true", f"name,amount\ncat,{month + 1}.01\n"), [ann, spare])

    rent(valley, ann)
    rents_stay_at(valley, "the first month", 1)
    backup = ann.save_backup()
    ann.kill(), spare.recover(backup, members=["ann"]), keeps(spare)
    valley.stage("the new one is checked", spare.is_checked)
    spare.kill(), ann.start(), spare.start(), wages(0)
    for month, holder in (1, ann), (2, spare):
        valley.leap(month, 3), wages(month)
        rents_stay_at(valley, "both are on as the month begins", month + 1)
        post(holder, "account/take-back"), keeps(holder), wages(month)
        rents_stay_at(valley, "the other takes the account back", month + 1)
        for payment in get(holder, "payments"):
            if payment["waiting"] == "confirmation":
                valley.holds("a month or a line that was paid is not held, but found", payment["amount"] in paid(bob, "ann") + paid(cat, "ann"), False)
                post(holder, f"payments/{payment['id']}/confirm")
    valley.comes_to("each sheet is paid once", lambda: paid(cat, "ann"), [101, 201, 301], 1)
    valley.comes_to("just one has stood down", lambda: [get(it, "account")["stood_down"] for it in (ann, spare)], [True, False])


def crashes(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Each request bears an idempotency key. Its node is killed as it comes, and it is sent twice more."""
    def once(handset: Handset, path: str, body: Any, count: Callable[[], int]) -> None:
        def headers() -> dict[str, str]:
            return {"Harrow-Session": handset.session(handset.members[0]), "Idempotency-Key": key}

        before, key = count(), secrets.token_hex(16)
        with handset.talking:
            statuses = [handset.crash_in(valley.dice.uniform(0, 0.03), f"/v1/{path}", body, headers())]
            valley.sleep(400)
            statuses += [handset.call("POST", f"/v1/{path}", body, headers())[0] for _ in range(2)]
        valley.sleep(100)
        done = count() - before
        valley.holds(f"{path} got {statuses}, and is done {done} times", done == 1 if 200 in statuses else done <= 1 and statuses[1:] == [409, 409])

    valley.sleep(400)
    for n in range(6):
        pays(valley, ann, "bob", 100, sale=bob.sell(100)["number"])
        once(bob, "till/end-day", {}, lambda: sum(it["ended"] for it in get(bob, "till?since_s=0")["days"]))
        once(ann, "village", {"body": f"Lost dog {n}"}, lambda: len(get(ann, "village")["lines"]))
        once(sam, "steward/notice", {"body": f"Meeting {n}"}, lambda: len(get(sam, "notices")))
        once(sam, "steward/limit", {"member": "dan", "limit": 6000 + n}, lambda: len(get(sam, "steward")["amendments"]))
    talk = get(ann, "village")["lines"]
    with valley.storm([sam, farm]):
        valley.comes_to("the village has all her talk", lambda: [get(it, "village")["lines"] for it in (sam, farm)], [talk] * 2)
    valley.holds("the other village has none", get(bob, "village")["lines"], [])


def two_desks(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """A desk that was given up for lost works on beside its successor, while relays fail."""
    def log(desk: Handset) -> list[Any]:
        return [[it.get(name) for name in ("number", "name", "limit")] for it in get(desk, "steward")["amendments"]]

    def amend(desk: Handset) -> None:
        for n in range(8):
            status(desk, "steward/limit", {"member": "dan" if desk is sam else "eve", "limit": 6000 + n}), valley.sleep(200)

    def works_alone(desk: Handset, other: Handset) -> list[Any]:
        other.kill()
        desk.amend("limit", member="dan", limit=7000 + len(log(desk)))
        valley.comes_to(f"all of {desk.name}'s log is in force", lambda: all(it["in_force"] for it in get(desk, "steward")["amendments"]))
        last = {name: limit for _, name, limit in log(desk)}
        post(farm, "directory/refresh")
        valley.comes_to("the members have its limits", lambda: {it: get(farm, "account", it)["credit_limit"] for it in last}, last, 1)
        return log(desk)

    sam.amend("limit", member="dan", limit=5500)
    spare.recover(sam.save_backup(), members=["sam"])
    spare.amend("limit", member="eve", limit=5500)
    with valley.storm([sam, spare]):
        together(amend, [sam, spare])
    first = works_alone(spare, sam)
    sam.start()
    valley.holds("the other desk goes on from that log", works_alone(sam, spare)[:len(first)], first)
    post(sam, "steward/relays")
    valley.comes_to("every relay holds the same amendments", lambda: get(sam, "steward/readiness")["verdict"], "ready", 1)


def month_end(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Cat is off as a month ends, with a payment on its way to her. Her statement may date it later than the report does, and differs in nothing else."""
    pays(valley, ann, "cat", 3000)
    cat.kill()
    id = ann.pay("cat", 701)
    valley.stage("the quorum signs", lambda: ann.find("payments", id=id, waiting="receipt"))
    audits(valley), valley.leap(1, 3), cat.start()
    valley.comes_to("she is given it", lambda: paid(cat, "ann"), [701, 3000])
    valley.comes_to("her balance is checked", lambda: get(cat, "account")["checked"])
    audits(valley)
    for handset, sign in (ann, -1), (cat, 1):
        reports = [get(sam, f"steward/report?month={valley.month(it)}&zone=UTC")["accounts"] for it in (0, 1)]
        valley.holds("the reports", [it["closing"] for report in reports for it in report if it["member"] == handset.name], [sign * 3701] * 2)
        first, second = (get(handset, f"statement?month={valley.month(it)}&zone=UTC")["summary"] for it in (0, 1))
        valley.holds(f"{handset.name}'s first month closes at {first['closing']}", first["closing"] in (sign * 3000, sign * 3701))
        valley.holds("and the next goes on from that", [second["opening"], second["closing"]], [first["closing"], sign * 3701])


def late_tills(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Three tills are paid for a sale and by name. In the next month each goes back to before that, in a way of its own."""
    tills = bob, cat, sam
    sales = [it.sell(450) for it in tills]
    backup, image = bob.save_backup(), cat.copy_disk()
    for till, sale in zip(tills, sales):
        pays(valley, ann, till.name, 450, sale=sale["number"]), pays(valley, ann, till.name, 100)
    audits(valley)
    other_backup = sam.save_backup()
    valley.leap(1, 3)
    bob.recover(backup), bob.restart(), puts_back(cat, image), sam.recover(), sam.sell(1), sam.add_backup(other_backup)
    for till in tills:
        valley.comes_to(f"{till.name} has both again", partial(paid, till, "ann"), [100, 450])
    books_agree(valley, {"sam": 550, "ann": -1650, "bob": 550, "cat": 550, "dan": 0, "eve": 0}, [valley.month(0), valley.month(1)])


def summer_time(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Bob sells in London on a July night, at 23:00 and at midnight there. Both are on one date by UTC. He is then recovered."""
    def totals() -> list[int]:
        days = [get(bob, f"till?date={valley.month(july)}-{day}&zone=Europe/London") for day in (10, 11)]
        return [sum(it["amount"] for it in day["paid"]) for day in days]

    def counts_today() -> None:
        """A quickened till's day is 24 of the radios' hours, so one may have ended since."""
        till = get(bob, "till")
        valley.holds("today has just what was paid since it began", till["total"], 400 * (paid_s >= till["since_s"]))

    july = next(it for it in range(1, 13) if valley.month(it).endswith("07"))
    for hour, amount in (22, 300), (23, 400):
        valley.leap(july, 10, hour), post(bob, "zone", {"zone": "Europe/London"}), valley.sleep(600)
        pays(valley, ann, "bob", amount, sale=bob.sell(amount)["number"])
    paid_s = max(it["received_s"] for it in get(bob, "takings"))
    counts_today()
    valley.holds("each date has its own", totals(), [300, 400])
    bob.recover(), post(bob, "zone", {"zone": "Europe/London"})
    valley.comes_to("and so on a recovered till", totals, [300, 400])
    counts_today()


def journals(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """The desk is restored in the second of three months. It needs hledger."""
    def save(query: str) -> Path:
        file = valley.root / f"{next(valley.ids)}.journal"
        file.write_bytes(sam.insist("GET", f"/v1/steward/journal?zone=UTC{query}", raw=True))
        return file

    def sums(*files: Path) -> dict[str, int]:
        table = subprocess.check_output(["hledger", "balance", "--no-total", "-O", "csv", *(f"--file={it}" for it in files)], text=True)
        return {account.split(":")[-1].split()[0]: int(re.sub(r"[^-\d]", "", amount)) for account, amount in list(csv.reader(table.splitlines()))[1:]}

    saved = []
    for month in range(3):
        bad = f"name,amount\nbob,1.0{month}\nnobody,2\n"
        valley.holds("a sheet with a bad line", status(ann, f"pay-sheet?name=Bad{month}&accept=true", bad), 422)
        with valley.storm([ann, bob, sam]):
            pays(valley, ann, "bob", 1000 + month), pays(valley, bob, "cat", 300), audits(valley)
        if month == 1:
            backup = sam.save_backup()
            pays(valley, cat, "ann", 7), audits(valley), sam.recover(backup), audits(valley)
        valley.leap(month + 1, 3), valley.sleep(600), audits(valley)
        saved.append(save(f"&month={valley.month(month)}"))
    balances = {"ann": -2996, "bob": 2103, "cat": 893}
    valley.holds("the months add up, as does the whole", [sums(*saved), sums(save(""))], [balances] * 2)
    valley.holds("a saved month never changes", [sums(save(f"&month={valley.month(it)}")) for it in range(3)], list(map(sums, saved)))
    books_agree(valley, balances, [valley.month(it) for it in range(4)])


def power_cut(valley: Play, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset, spare: Handset) -> None:
    """Everything loses power, and two relays stay dead. Only with marks must the ward go on at once. Then one is put back to an image."""
    def pays_within(amount: int, hours: float) -> bool:
        id = ann.pay("bob", amount)
        return valley.wait_for(lambda: ann.find("payments", id=id, state="completed"), hours)

    fifth, *dead = list(valley.relays.values())[-3:]
    image = fifth.copy_disk()
    pays(valley, ann, "bob", 100)
    together(Node.kill, dead), valley.set_date(0)
    if valley.environment.get("HARROW_RUN_DIR"):
        valley.holds("five relays that resume vote at once", pays_within(200, 0.1))
    else:
        ann.pay("bob", 200)
    together(Node.pause, others := list(valley.relays.values())[:2])
    fifth.lose_disk(image), fifth.start()
    valley.holds("a payment completes with no quorum", pays_within(300, 0.5), False)
    together(Node.resume, others), together(Node.start, dead)
    valley.comes_to("all is paid once they are back", lambda: paid(bob, "ann"), [100, 200, 300])
    books_agree(valley, {"ann": -600, "bob": 600}, [valley.month(0)])


if __name__ == "__main__":
    main(__doc__, restores, rivals, false_dates, two_tenants, crashes, two_desks, month_end, late_tills, summer_time, journals, power_cut)
