"""Stories of the history that a ward keeps once it has dropped certificates, and of relays that lose it."""

import random
from functools import partial

from book_stories import TWO_WARDS
from checkpoint_stories import (
    StormOfWipes,
    a_week_passes,
    expect_whole_disks,
    forgotten_spending,
    pays_the_absent,
    waiting_payees,
)
from stories import audits, closes_the_books, enacts, pays, story
from storms import STORMS
from valley import DAY, HOUR, Handset, Relay, Valley, together


def says_it_is_catching_up(relay: Relay) -> bool:
    return "catching up" in relay.valley.run("status", relay.folder, check=False)


def is_owed(valley: Valley, cat: Handset, debts: dict[Handset, range], traders: list[Handset]) -> None:
    """Cat is away for a week, and those who paid her have switched off before she is back."""
    cat.kill()
    together(lambda payer: [pays_the_absent(valley, payer, "cat", amount) for amount in debts[payer]], debts)
    closes_the_books(valley, traders)
    together(Handset.kill, debts)
    cat.start()
    amounts = [amount for debt in debts.values() for amount in debt]
    valley.wait_for(lambda: len(cat.listed("takings")) == len(amounts), 6)
    valley.expect("R2", "the certificates that cat lacks", [it for it in amounts if not cat.find("takings", amount=it)], [])
    together(Handset.start, debts)


@story
def payee_is_owed_more_than_a_page(valley: Valley, sam: Handset, ann: Handset, bob: Handset, cat: Handset) -> None:
    """A page of a backfill lists 64 payments. The second has so few that a witness can name them by their sum."""
    is_owed(valley, cat, {ann: range(101, 171)}, [bob, sam])


@story
def payee_is_owed_more_than_two_pages(valley: Valley, sam: Handset, ann: Handset, bob: Handset, cat: Handset) -> None:
    is_owed(valley, cat, {ann: range(101, 173), bob: range(301, 373)}, [sam])


@story
def payees_need_both_new_relays(valley: Valley, bob: Handset) -> None:
    """A week on, two relays die and are replaced. Once the desk says that both are in force, two more die."""
    with waiting_payees(valley):
        a_week_passes(valley, bob)
        ward = valley.witnesses("ann")
        together(Relay.kill, ward[:2])
        for relay in ward[:2]:
            enacts(valley, relay.replace())
        expect_whole_disks(valley)
        together(Relay.kill, ward[-2:])
    together(Relay.start, valley.witnesses("ann")[-2:])


@partial(story, places=TWO_WARDS)
def payees_return_to_four_wiped_relays(valley: Valley, bob: Handset, spare: Handset) -> None:
    """Cat is in the other ward. Ann has since paid as a guest, who knew nothing of the missing receipts."""
    with waiting_payees(valley):
        spare.become_guest("ann")
        pays(valley, spare, "sam", 1105)
        a_week_passes(valley, bob)
        for step in Relay.lose_disk, Relay.start:
            together(step, valley.witnesses("ann")[:4])
    expect_whole_disks(valley)


@story
def relays_crash_as_they_copy_the_history(valley: Valley, bob: Handset, cat: Handset) -> None:
    """A week on, four are wiped and then the other three. Each is killed twice while it catches up."""
    def crashes(relay: Relay) -> None:
        dice = random.Random(relay.name)
        relay.lose_disk()
        relay.start()
        valley.expect("R17", f"{relay.name} says that it is catching up", valley.wait_for(lambda: says_it_is_catching_up(relay), 1))
        for _ in range(2):
            valley.sleep(dice.uniform(200, 700))
            relay.restart()
        # A node looks itself over every two minutes.
        valley.sleep(150)
        valley.stage(f"{relay.name} no longer says so", lambda: not says_it_is_catching_up(relay) or valley.sleep(30))

    with waiting_payees(valley):
        a_week_passes(valley, bob)
        ward = valley.witnesses("ann")
        for relays in ward[:4], ward[4:]:
            together(crashes, relays)
    valley.expect("R17", "cat's certificates", sorted(it["amount"] for it in cat.listed("takings")), [1101, 1103])
    expect_whole_disks(valley)


@story
def relays_are_wiped_as_soon_as_the_last_votes(valley: Valley, ann: Handset, bob: Handset, cat: Handset) -> None:
    """The manual says to wait longer. Haste may cost the ward old certificates, but no money."""
    with forgotten_spending(valley, ann, [bob, cat]):
        ward = valley.witnesses("ann")
        for number, relay in enumerate(ward):
            away = [ward[(number + step) % len(ward)] for step in (1, 2)]
            together(Relay.pause, away)
            relay.lose_disk()
            relay.start()
            pays(valley, bob, "cat", 1000 + number)
            together(Relay.resume, away)
    audits(valley)
    expect_whole_disks(valley)


class StormOfWipesAWeekOn(StormOfWipes):
    """The witnesses have dropped the certificates of a week before, and so must copy that history as trade goes on."""

    def prepare(self) -> None:
        valley, (seller, *payers) = self.valley, [name for name in self.names if self.valley.setup["limits"][name] > 8_000]
        together(lambda payer: [pays(valley, valley.home[payer], seller, next(self.prices), payer) for _ in range(4)], payers)
        valley.sleep(HOUR)
        valley.set_date(7 * DAY)
        valley.stage("old certificates are dropped", lambda: valley.audit()["payments"] < 3 * len(payers) or valley.sleep(600))

    def conclude(self) -> None:
        valley = self.valley
        valley.expect("R17", "all catch up", valley.wait_for(lambda: not any(map(says_it_is_catching_up, valley.relays.values())) or valley.sleep(300), 12))
        expect_whole_disks(valley)


STORMS["storm_of_wipes_a_week_on"] = lambda make_valley, seed: StormOfWipesAWeekOn(
    make_valley, seed, villages=2, members=24, payments=120, texts=60, faults=30, hours=4, calm_s=6 * HOUR, checks=20).play()
