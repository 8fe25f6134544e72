"""Stories of checkpoints: relays that vote before they have the old certificates, and wards that have dropped them."""

import random
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from book_stories import TWO_WARDS
from disk_stories import UPGRADES, completes
from stories import audits, closes_the_books, ends, pays, puts_back, story
from storms import STORMS, Storm
from valley import DAY, HOUR, Handset, Relay, Valley, together

# The documents measure up to 14 minutes, and the payment that shows the vote takes some more.
VOTES_AGAIN_S = 20 * 60


def makes_a_checkpoint(valley: Valley, payers: list[Handset]) -> None:
    """That takes two dozen certificates that are over ten minutes old."""
    for number in range(30):
        pays(valley, payers[number % len(payers)], "sam", 300 + number)
    valley.sleep(HOUR)


def wipes(valley: Valley, relays: list[Relay], ward: list[Relay]) -> None:
    """Returns as soon as an audit counts them among five that have caught up, which is when a keeper may wipe the next."""
    def have_caught_up() -> bool:
        valley.sleep(30)
        return f"witnesses of ward {number} were read" not in valley.run("audit", *folders, check=False)

    number = [it["seats"] for it in valley.directory["wards"]].index([it.name for it in ward])
    folders = [it.folder for it in ward if it not in relays][:5 - len(relays)] + [it.folder for it in relays]
    together(Relay.lose_disk, relays)
    together(Relay.start, relays)
    valley.stage("the wiped relays have caught up", have_caught_up)


def wipes_in_turn(valley: Valley, member: str) -> None:
    for relay in valley.witnesses(member):
        wipes(valley, [relay], valley.witnesses(member))
        valley.audit()


def expect_whole_disks(valley: Valley) -> None:
    """Once certificates have been dropped, this stands in for the record's count of those on each wiped disk of the only ward."""
    def balances(relay: Relay) -> str:
        return str(valley.run("audit", relay.folder, check=False).partition("payments verified")[0])

    steward = valley.desk.members[0]
    relays = valley.witnesses(steward)
    valley.expect("R5", "each disk alone gives the same balances", valley.wait_for(lambda: len(set(map(balances, relays))) == 1 or valley.sleep(300), 6))
    for relay in relays:
        valley.expect("R5", f"{relay.name}'s disk is read", steward in balances(relay))
        relay.disks_lost = 0


def pays_the_absent(valley: Valley, payer: Handset, payee: str, amount: int) -> None:
    id = payer.pay(payee, amount)
    valley.stage("the quorum signs", lambda: payer.find("payments", id=id, waiting="receipt"))


def is_refused(valley: Valley, payer: Handset, amount: int, member: str) -> None:
    id = payer.pay("sam", amount, member)
    ends(valley, payer, id, "completed", "refused", "released", member=member)
    valley.expect("M15", f"{member} pays {amount}, which is more than is left", payer.find("payments", member, id=id)["state"], "refused")


@contextmanager
def forgotten_spending(valley: Valley, ann: Handset, traders: list[Handset]) -> Iterator[None]:
    """Ann has spent nearly all before the checkpoint, and comes back with an image from before that."""
    pays(valley, ann, "sam", 100)
    copy = ann.copy_disk()
    pays(valley, ann, "bob", 49_800)
    makes_a_checkpoint(valley, traders)
    yield
    puts_back(ann, copy)
    is_refused(valley, ann, 101, "ann")
    completes(valley, "M15", "ann spends what is left", ann, "cat", 100)


@story
def wiped_relay_is_the_fifth_witness(valley: Valley, ann: Handset, bob: Handset, cat: Handset) -> None:
    with forgotten_spending(valley, ann, [bob, cat]):
        wiped, dead = valley.relays["r3"], [valley.relays["r1"], valley.relays["r6"]]
        together(Relay.kill, dead)
        wiped.lose_disk()
        wiped.start()
        id = bob.pay("cat", 1000)
        valley.expect("R15", "a payment that needs its vote", valley.wait_for(lambda: bob.find("payments", id=id, state="completed"), VOTES_AGAIN_S / HOUR))
    together(Relay.start, dead)
    audits(valley)


@contextmanager
def waiting_payees(valley: Valley) -> Iterator[None]:
    """Ann pays two members who are switched off, and others after them. Her handset is then lost."""
    ann, cat, farm = (valley.handsets[name] for name in ("ann", "cat", "farm"))
    pays(valley, ann, "sam", 100)
    together(Handset.kill, [cat, farm])
    owed = [(cat, "cat", 1101), (farm, "eve", 1102), (cat, "cat", 1103)]
    for _, payee, amount in owed:
        pays_the_absent(valley, ann, payee, amount)
    pays(valley, ann, "bob", 1104)
    ann.kill()
    yield
    together(Handset.start, [cat, farm])
    valley.wait_for(lambda: all(till.find("takings", payee, amount=amount) for till, payee, amount in owed), 6)
    for till, payee, amount in owed:
        valley.expect("R2", f"{payee} gets the certificate for {amount}", bool(till.find("takings", payee, amount=amount)))
    completes(valley, "M15", "eve spends it", farm, "bob", 1102, "eve")
    is_refused(valley, farm, 1, "eve")
    ann.recover()
    audits(valley)


def a_week_passes(valley: Valley, bob: Handset) -> None:
    makes_a_checkpoint(valley, [bob])
    closes_the_books(valley, [bob, valley.desk])


@story
def payees_are_away_while_relays_are_wiped_in_turn(valley: Valley, bob: Handset) -> None:
    with waiting_payees(valley):
        makes_a_checkpoint(valley, [bob])
        wipes_in_turn(valley, "ann")


@story
def payees_are_away_while_relays_are_wiped_in_two_goes(valley: Valley, bob: Handset) -> None:
    with waiting_payees(valley):
        makes_a_checkpoint(valley, [bob])
        ward = valley.witnesses("ann")
        for relays in ward[:4], ward[4:]:
            wipes(valley, relays, ward)


@story
def relays_with_a_long_log_are_wiped_in_turn(valley: Valley, sam: Handset, bob: Handset) -> None:
    with waiting_payees(valley):
        together(lambda payer: [pays(valley, payer, "sam" if payer is bob else "bob", 300 + number) for number in range(55)], [bob, sam])
        valley.sleep(HOUR)
        wipes_in_turn(valley, "ann")


@story
def payees_are_away_for_a_week(valley: Valley, bob: Handset) -> None:
    with waiting_payees(valley):
        a_week_passes(valley, bob)


@story
def payees_are_away_for_a_week_and_three_relays_are_wiped(valley: Valley, bob: Handset) -> None:
    """One at a time, with two hours for each to fetch all that it can."""
    with waiting_payees(valley):
        a_week_passes(valley, bob)
        for relay in valley.witnesses("ann")[:3]:
            wipes(valley, [relay], valley.witnesses("ann"))
            valley.sleep(2 * HOUR)
    expect_whole_disks(valley)


@partial(story, places=TWO_WARDS)
def takings_from_another_ward_outlast_every_disk(valley: Valley, ann: Handset, bob: Handset, farm: Handset) -> None:
    """Eve has no credit, and has spent a part. A checkpoint has her spending, and not her takings."""
    for amount in 700, 800:
        pays(valley, bob, "eve", amount)
    pays(valley, farm, "sam", 1000, "eve")
    makes_a_checkpoint(valley, [ann])
    wipes_in_turn(valley, "eve")
    farm.recover()
    is_refused(valley, farm, 501, "eve")
    completes(valley, "M15", "eve spends the rest", farm, "ann", 500, "eve")
    audits(valley)


@partial(story, plays=UPGRADES)
def ward_is_upgraded_after_a_dated_closing(valley: Valley, ann: Handset, bob: Handset, cat: Handset, farm: Handset) -> None:
    """One payment has four votes and another awaits its receipt. One relay loses its disk at the upgrade, and all do later."""
    pays(valley, ann, "eve", 700)
    closes_the_books(valley, [ann, bob, cat])
    audits(valley)
    cat.pause()
    pays_the_absent(valley, ann, "cat", 1201)
    together(Relay.pause, list(valley.relays.values())[4:])
    bob.pay("ann", 1301)
    valley.sleep(900)
    running = [node for node in valley.nodes() if node.process]
    together(lambda node: node.lose_disk() if node.name == "r2" else node.kill(), running)
    valley.harrow = valley.latest_harrow
    together(lambda node: node.start(), running)
    for payee, amount in (cat, 1201), (ann, 1301):
        valley.expect("A11", f"the payment of {amount} arrives", valley.wait_for(partial(payee.find, "takings", amount=amount), 6))
    audits(valley)
    makes_a_checkpoint(valley, [ann, bob, cat])
    wipes_in_turn(valley, "ann")
    valley.set_date(valley.date_shift_s + 7 * DAY)
    valley.expect("R16", "old certificates are dropped", valley.wait_for(lambda: valley.audit()["payments"] < 10 or valley.sleep(600), 6))
    is_refused(valley, farm, 701, "eve")
    completes(valley, "M15", "eve spends a taking that the dated closing counted", farm, "bob", 700, "eve")
    audits(valley)
    expect_whole_disks(valley)


@story
def certificates_are_kept_for_five_days(valley: Valley, ann: Handset, bob: Handset, cat: Handset) -> None:
    """Cat is away all the while, and so gives no receipt for Ann's first payment."""
    cat.kill()
    pays_the_absent(valley, ann, "cat", 1100)
    makes_a_checkpoint(valley, [ann, bob])
    valley.set_date(4 * DAY)
    valley.sleep(2 * HOUR)
    valley.expect("R16", "payments that are held after four days", valley.audit()["payments"], 31)
    valley.set_date(7 * DAY)
    valley.expect("R16", "most are dropped after seven", valley.wait_for(lambda: valley.audit()["payments"] < 10 or valley.sleep(600), 6))
    cat.start()


class StormOfWipes(Storm):
    """Every witness is wiped in turn as trade goes on, each as soon as the last has caught up. Some are killed as they fetch the rest."""

    def bury(self, dice: random.Random) -> None:
        ward = self.valley.witnesses(self.stalls[0])
        for relay in dice.sample(ward, len(ward)):
            with self.busy[relay]:
                wipes(self.valley, [relay], ward)
                for _ in range(dice.choice([0, 3])):
                    self.valley.sleep(dice.uniform(10, 200))
                    relay.restart()


STORMS["storm_of_wipes"] = lambda make_valley, seed: StormOfWipes(make_valley, seed, villages=2, members=24, payments=200, texts=60, faults=30, hours=5, checks=20).play()
