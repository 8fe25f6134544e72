"""Stories of the dates by which a reader turns down an old image's text. In these the text is the latest, and must arrive."""

import random
from collections.abc import Callable
from functools import partial

from stories import PLACES, story, writes
from storms import STORMS
from valley import HOUR, Handset, Member, Relay, Valley, together


def writes_from_a_replacement(valley: Valley, ann: Handset, bob: Handset, bob_returns: Callable[[], object]) -> None:
    """Ann loses one disk, and her next text waits through a restart of her handset and of the relays."""
    ann.recover()
    valley.sleep(HOUR)
    together(Relay.kill, valley.relays.values())
    id = ann.text("bob", "second: from my new handset")
    ann.kill()
    valley.sleep(1200)
    bob_returns()
    together(Relay.start, valley.relays.values())
    valley.sleep(1200)
    valley.stage("bob has the first text", lambda: bob.insist("GET", "/v1/inbox"), 0)
    ann.start()
    valley.expect("T4", "the replacement's text is delivered", valley.wait_for(lambda: ann.find("texts", id=id, delivered=True), 3))


@story
def replacement_writes_to_a_frozen_reader(valley: Valley, ann: Handset, bob: Handset) -> None:
    """Bob's handset reads the old handset's text from its modem only when it wakes."""
    valley.sleep(1200)
    bob.pause()
    ann.text("bob", "first: from my old handset")
    valley.sleep(600)
    writes_from_a_replacement(valley, ann, bob, bob.resume)


@story
def replacement_writes_after_the_valleys_date_is_corrected(valley: Valley, ann: Handset, bob: Handset) -> None:
    valley.set_date(8 * HOUR)
    valley.sleep(1200)
    writes(valley, ann, "bob", "first: from my old handset")
    valley.set_date(0)
    bob.kill()
    writes_from_a_replacement(valley, ann, bob, bob.start)


def storm_of_replacements(make_valley: Callable[..., Valley], seed: int) -> None:
    """Each writer loses one disk soon after a text, and writes on through restarts. Readers and relays restart or freeze meanwhile."""
    def interrupts(dice: random.Random, node: Handset | Relay, times: int) -> None:
        for _ in range(times):
            valley.sleep(dice.uniform(0, 1200))
            stop, go_on = dice.choice([(node.pause, node.resume), (node.kill, node.start)])
            with node.talking:
                stop()
                valley.sleep(dice.choice([0, 100, 900]))
                go_on()

    def is_replaced(dice: random.Random, writer: Handset, readers: list[Handset]) -> None:
        valley.sleep(dice.uniform(600, 3 * HOUR))
        for number, fault in enumerate([writer.recover, writer.restart, writer.restart]):
            for reader in readers:
                writer.text(reader.name, f"text {number} of {writer.name} to {reader.name}")
            valley.sleep(dice.choice([0, 5, 60]))
            fault()
            valley.sleep(dice.choice([0, 50, 300]))

    dice = random.Random(seed)
    valley = make_valley(PLACES, [Member(f"m{n}", dice.choice(["West", "East"]), 50_000) for n in range(40)])
    valley.begin()
    handsets = list(valley.handsets.values())
    readers, writers = handsets[1:10], handsets[10:]
    acts = [partial(is_replaced, random.Random(dice.random()), writer, dice.sample(readers, 2)) for writer in writers]
    acts += [partial(interrupts, random.Random(dice.random()), node, 12) for node in [*readers, *valley.relays.values()]]
    together(lambda act: act(), acts)
    valley.settle()


STORMS["storm_of_replacements"] = storm_of_replacements
