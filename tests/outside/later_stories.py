"""Stories of what 0.3.0 promises: roll calls, a charter from a file, parts of a long history, and balances after quick restarts."""

import json
import random
import threading
from functools import partial
from typing import Any

from book_stories import TWO_WARDS
from disk_stories import UPGRADES, completes
from stories import UNFINISHED, enacts, ends, pays, story, takes, writes
from valley import HOUR, Handset, Valley, together

CALL_S, REST_S = 180, 300
START_UP_S = 900
# A busy machine answers so much later, in the valley's time.
LAG_S = 60


def calls_the_roll(valley: Valley, handset: Handset, within_s: int = CALL_S) -> list[str]:
    """The witnesses that are silent in the end."""
    def state() -> Any:
        return handset.aside("/v1/witnesses", member=member)

    def is_called() -> bool:
        return bool(state()["may_call"] and handset.aside("/v1/witnesses/call", {}, member)["called_s"] != before)

    member = handset.members[0]
    before = state()["called_s"]
    valley.stage(f"{member} has called", is_called)
    began = valley.now()
    valley.expect("A13", "a call ends in time", valley.wait_for(lambda: not state()["calling"], (within_s + LAG_S) / HOUR))
    ended = state()
    valley.note(roll_call_s=valley.now() - began)
    valley.expect("A13", "each witness is named once", sorted(ended["answered"] + ended["silent"]), sorted(it.name for it in valley.witnesses(member)))
    return sorted(ended["silent"])


@story
def rolls_are_called(valley: Valley, sam: Handset, ann: Handset, bob: Handset, cat: Handset, farm: Handset) -> None:
    """First by one member of a sound ward, and then by five at once while their payments are stalled."""
    pays(valley, ann, "bob", 100)
    valley.sleep(2 * HOUR)
    valley.expect("A13", "silent in a sound ward", calls_the_roll(valley, ann), [])
    first = ann.aside("/v1/witnesses", member="ann")["called_s"]
    again = ann.aside("/v1/witnesses/call", {}, "ann")["called_s"]
    valley.expect("A13", "no second call within five minutes", again == first or again >= first + REST_S)
    dead, callers = ["r1", "r3", "r5"], [sam, ann, bob, cat, farm]
    together(lambda name: valley.relays[name].kill(), dead)
    together(lambda handset: handset.pay("eve" if handset is not farm else "sam", 200), callers)
    valley.sleep(900)
    together(lambda handset: valley.expect("A13", f"silent to {handset.name} in a stalled ward", calls_the_roll(valley, handset), dead), callers)
    together(lambda name: valley.relays[name].start(), dead)
    valley.sleep(2 * HOUR)
    valley.expect("A13", "silent once they are back", calls_the_roll(valley, bob), [])


@story
def roll_is_called_as_relays_start(valley: Valley, ann: Handset, bob: Handset, cat: Handset) -> None:
    pays(valley, ann, "bob", 100)
    valley.sleep(HOUR)
    for handset, names, within_s in (ann, ["r3"], CALL_S), (bob, ["r0", "r5", "r6"], CALL_S), (cat, list(valley.relays), START_UP_S):
        together(lambda name: valley.relays[name].restart(), names)
        valley.sleep(10)
        valley.expect("A13", f"silent just after {len(names)} relays have started", calls_the_roll(valley, handset, within_s), [])
        valley.sleep(1800)
    valley.relays["r1"].kill()
    valley.relays["r4"].restart()
    valley.expect("A13", "silent beside one that has just started", calls_the_roll(valley, ann, START_UP_S), ["r1"])
    valley.relays["r1"].start()


@partial(story, room=4)
def charter_is_given_to_a_till_in_use(valley: Valley, sam: Handset, ann: Handset, bob: Handset, spare: Handset) -> None:
    """It hears no radio, and has an open sale, a pending payment and a waiting text. It is given bad files, and crashes with the good one."""
    def give(file: bytes) -> int | None:
        with bob.talking:
            status: int | None = bob.call("POST", "/v1/household/charter", file, {"Harrow-Session": bob.session("bob")})[0]
            names()
            return status

    def names() -> list[str]:
        return sorted(bob.insist("GET", "/v1/directory"))

    pays(valley, ann, "bob", 100)
    sale, old = bob.sell(900), sam.insist("GET", "/v1/charter", raw=True)
    founders = names()
    bob.tap(), bob.restart()
    bob.lost_way = "in"
    payment, text = bob.pay("ann", 1100), bob.text("ann", "before the charter")
    for name in "fay", "gus", "hal":
        enacts(valley, sam.amend("admit", name=name, home="West", limit=3000, application=valley.apply(name)))
    new, dice = sam.insist("GET", "/v1/charter", raw=True), random.Random(valley.start_unix_s)
    flipped = [new[:at] + bytes([new[at] ^ 1]) + new[at + 1:] for at in dice.sample(range(len(new)), 20)]
    for number, file in enumerate([b"", b"a photo", new[:-1], new[:len(new) // 2], bob.save_backup().read_bytes(), *flipped]):
        valley.expect("W16", f"bad file {number}, and the names after it", [give(file), names()], [422, founders])
    for real_s in 0.002, 0.01, 0.03, 0.1:
        with bob.talking:
            status = bob.crash_in(real_s, "/v1/household/charter", new, {"Harrow-Session": bob.session("bob")})
            valley.expect("W16", "a crash leaves all or none, and all after a 200", len(names()) - len(founders) in ([3] if status == 200 else [0, 3]))
    everyone = sorted([*founders, "fay", "gus", "hal"])
    valley.expect("W16", "the good file", [give(new), names()], [200, everyone])
    give(old), bob.restart()
    valley.expect("W16", "an older file takes nobody away", names(), everyone)
    bob.lost_way = None
    spare.recover(members=["hal"], first=True, charter=new)
    pays(valley, spare, "bob", 900, sale=sale["number"])
    ends(valley, bob, payment, "completed")
    valley.expect("W16", "the waiting text arrives", valley.wait_for(lambda: bob.find("texts", id=text, delivered=True), 6))
    completes(valley, "W16", "bob pays a newcomer", bob, "hal", 300)


def trades(valley: Valley, till: Handset, customers: list[Handset]) -> dict[int, list[int]]:
    """Sales of one price are paid in whole, in parts, with a tip, twice, short and not at all. Returns what was paid for each."""
    plans = [[500], [200, 300], [650], [500, 500], [499], [], [100, 150, 250], [500]]
    sales = [till.sell(500, note=f"sale {number}") for number in range(len(plans))]
    till.insist("POST", f"/v1/sales/{sales[-1]['id']}/cancel", {})
    parts = [(amount, sale["number"]) for sale, plan in zip(sales, plans) for amount in plan]
    together(lambda place: [pays(valley, customers[place], till.name, amount, sale=number) for amount, number in parts[place::len(customers)]], range(len(customers)))
    return {sale["id"]: plan for sale, plan in zip(sales, plans)}


def expect_pairing(valley: Valley, till: Handset, plans: dict[int, list[int]], when: str) -> None:
    def shown() -> list[Any]:
        sales = [till.insist("GET", f"/v1/sales/{id}") for id in plans]
        return [[it["state"] in ("paid", "received"), sorted(part["amount"] for part in it["payments"])] for it in sales]

    wanted = [[sum(plan) >= 500, sorted(plan)] for plan in plans.values()]
    valley.wait_for(lambda: shown() == wanted or valley.sleep(60), 3)
    valley.expect("S9", f"each sale's own payments {when}", shown(), wanted)
    day = till.insist("GET", "/v1/till?since_s=0")
    valley.expect("S9", f"the sales that the till lists as paid {when}", sorted(it["id"] for it in day["paid"] if it.get("id") in plans), [id for id in plans if sum(plans[id]) >= 500])


@story
def sales_are_paid_in_parts_while_the_till_crashes(valley: Valley, sam: Handset, ann: Handset, bob: Handset, cat: Handset) -> None:
    def crashes() -> None:
        while not is_over.wait(dice.uniform(120, 600) / valley.speed):
            with bob.talking:
                bob.restart()

    pays(valley, ann, "bob", 100)
    dice, is_over, early = random.Random(valley.start_unix_s), threading.Event(), bob.save_backup()
    crasher = threading.Thread(target=crashes)
    crasher.start()
    try:
        plans = trades(valley, bob, [sam, ann, cat])
    finally:
        is_over.set()
        crasher.join()
    expect_pairing(valley, bob, plans, "after crashes")
    bob.add_backup(early, crash_real_s=0.03)
    expect_pairing(valley, bob, plans, "after an older backup")
    bob.recover(bob.save_backup(), crashes=[0.01, 0.05])
    expect_pairing(valley, bob, plans, "after a restore")


@story
def long_history_is_saved_and_read_in_parts(valley: Valley, ann: Handset, farm: Handset) -> object:
    """Backups are saved while housemates write, and are added while the handset crashes."""
    def listed(member: str, query: str) -> Any:
        valley.stage("it answers", lambda: farm.aside("/v1/account", member=member))
        return farm.aside(f"/v1/{query}", member=member)

    def bodies() -> list[list[str]]:
        return [[it["body"] for it in listed(member, name + archived)] for member in ("dan", "eve") for name in ("inbox", "texts") for archived in ("", "?archived=true")]

    def add(file: bytes) -> int | None:
        status: int | None = farm.call("POST", "/v1/backup", file, {"Harrow-Session": farm.session("dan")})[0]
        return status

    writes(valley, ann, "eve", "from ann"), writes(valley, ann, "dan", "for dan")
    with farm.talking:
        farm.members = []
    backups = []
    for number in range(1500):
        sender, recipient = ("dan", "eve") if number % 3 else ("eve", "dan")
        farm.aside("/v1/texts", {"id": next(valley.ids), "recipient": recipient, "body": str(number)}, sender)
        if number % 500 == 250:
            backups.append(farm.insist("GET", "/v1/backup", member="dan", raw=True))
    valley.stage("all are delivered", lambda: all(it["delivered"] for member in ("dan", "eve") for it in listed(member, "texts")))
    farm.aside("/v1/texts/move", {"to": "archived", "received": [it["number"] for it in listed("eve", "inbox")[5:400:2]]}, "eve")
    inbox = listed("eve", "inbox")
    for query, wanted in {"last=7": inbox[-7:], "last=99999": inbox, "with=ann": inbox[:1], "with=dan&last=3": inbox[-3:], "latest=true": [inbox[0], inbox[-1]]}.items():
        valley.expect("A14", f"the inbox with {query}", listed("eve", f"inbox?{query}") == wanted)
    whole, file, dice = bodies(), farm.insist("GET", "/v1/backup", member="dan", raw=True), random.Random(valley.start_unix_s)
    for bad in b"", file[:-1], file[:len(file) // 2]:
        valley.expect("R14", "a backup that is cut short", [add(bad), bodies() == whole], [422, True])
    for at in dice.sample(range(len(file)), 5):
        status = add(file[:at] + bytes([file[at] ^ 1]) + file[at + 1:])
        valley.expect("R14", f"a flipped bit at {at} was answered with {status}, and changes no text", bodies() == whole)
    for backup, real_s in zip([*backups, file], (0.01, 0.05, 0.1, 0.3)):
        farm.crash_in(real_s, "/v1/backup", backup, {"Harrow-Session": farm.session("dan")})
        valley.expect("R14", "a crash while a backup is added changes no text", bodies() == whole)
        valley.expect("R14", "nor does adding it", [add(backup), bodies() == whole], [200, True])
    (valley.root / "whole.backup").write_bytes(file)
    with farm.talking:
        farm.kill()
        farm.recover(valley.root / "whole.backup", members=["dan", "eve"], crashes=[0.05])
        farm.members = []
    valley.expect("R14", "a blank handset has every text", bodies() == whole)
    return UNFINISHED


@partial(story, places=TWO_WARDS)
def payee_restarts_just_after_each_refresh(valley: Valley, ann: Handset, bob: Handset) -> None:
    """His ward has only just had the other's totals when she pays him again and goes off. His clock is wrong by turns."""
    pays(valley, ann, "bob", 100)
    total = 100
    for amount, clock_error_s in (1100, 0), (1200, -2 * HOUR), (1300, 2 * HOUR), (1400, 0):
        valley.stage("he is checked", bob.is_checked)
        bob.kill()
        id, total = ann.pay("bob", amount), total + amount
        valley.stage("the quorum signs", lambda id=id: ann.find("payments", id=id, waiting="receipt"))
        ann.kill()
        bob.clock_error_s, bob.shown = clock_error_s, {}
        bob.start()
        valley.stage("he is checked again", bob.is_checked, 12)
        valley.expect("B7", "the first balance that is called checked", bob.listed("account")["balance"], total)
        ann.start()


@partial(story, plays=UPGRADES)
def till_is_upgraded_last(valley: Valley, sam: Handset, ann: Handset, bob: Handset, cat: Handset) -> None:
    """It is left behind for two hours, and is given a payment and a text meanwhile."""
    def shown() -> list[Any]:
        sales = [bob.insist("GET", f"/v1/sales/{id}") for id in plans]
        lists = [bob.insist("GET", f"/v1/{name}") for name in ("takings", "inbox")]
        return [[[it["number"], it["note"]] for it in sales], [[[it.get(field) for field in ("payer", "seq", "amount", "number", "body")] for it in each] for each in lists]]

    writes(valley, ann, "bob", "before")
    plans = trades(valley, bob, [sam, ann, cat])
    valley.sleep(HOUR)
    backup, before = bob.save_backup(), shown()
    valley.harrow = valley.latest_harrow
    together(lambda node: node.restart(), [node for node in valley.nodes() if node.process and node is not bob])
    payment, text = bob.pay("ann", 1100), bob.text("ann", "left behind")
    valley.sleep(2 * HOUR)
    valley.note(left_behind=json.dumps(bob.listed("account").get("troubles")))
    bob.restart()
    valley.expect("A11", "the till shows what it did", shown(), before)
    # 0.1.0 called no sale paid by parts or with a tip, so the states are held against what was paid.
    expect_pairing(valley, bob, plans, "after the upgrade")
    ends(valley, bob, payment, "completed"), takes(valley, ann, 1100)
    valley.expect("A11", "its text goes after its upgrade", valley.wait_for(lambda: bob.find("texts", id=text, delivered=True), 6))
    bob.recover(backup)
    valley.expect("A11", "the earlier version's backup shows the same", shown(), before)
    expect_pairing(valley, bob, plans, "from the earlier version's backup")


@story
def guests_claim_and_go(valley: Valley, ann: Handset, spare: Handset) -> None:
    """Ann's own handset is on. Each second guest is lost at another point between its claim and its order."""
    spare.become_guest("ann")
    for number, stays_s in enumerate([8, 16, 32, 64]):
        pays(valley, spare, "bob", 1000 + number)
        valley.sleep(HOUR)
        spare.lose_disk()
        spare.start()
        valley.sleep(900)
        spare.pay("bob", 2000 + number)
        valley.sleep(stays_s)
        spare.lose_disk()
        valley.sleep(600)
        valley.expect("R1", f"the ward comes to rest after a guest who stayed {stays_s} s", valley.wait_for(valley.is_settled, 6))
        spare.start()
    pays(valley, ann, "bob", 3000)
