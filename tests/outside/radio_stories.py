"""Stories in which the radio is hostile, or the relays disagree about the time."""

import random
from concurrent.futures import ThreadPoolExecutor

import radio
from stories import story
from valley import DAY, HOUR, together


def trades(valley, promise, what, handsets, price):
    """Each sells to the one before, and is written to by them."""
    for n, (payer, till) in enumerate(zip(handsets, handsets[1:] + handsets[:1])):
        payment = payer.pay(till.name, price + n, sale=till.sell(price + n)["number"])
        text = payer.text(till.name, f"I have paid {price + n}")
        is_done = valley.wait_for(lambda: payer.find("payments", id=payment, state="completed") and payer.find("texts", id=text, delivered=True), 6)
        valley.expect(promise, f"{payer.name} pays and writes {what}", is_done)


@story
def relays_whose_clocks_are_far_apart(valley, ann, bob, cat):
    """Each time they all lose power together, so none remembers a date that they had agreed on."""
    relays = list(valley.relays.values())
    for price, errors_s in (1000, [-900, -400, -130, 70, 200, 500, 900]), (2000, [2 * DAY, -HOUR, 3 * DAY, -99 * DAY, -3 * DAY, HOUR, 0]), (3000, [0] * 7):
        together(lambda relay: relay.restart(errors_s[relays.index(relay)]), relays)
        bob.restart()
        trades(valley, "R12", f"with the relays' clocks at {errors_s}", [ann, bob, cat], price)


@story
def frames_are_replayed(valley, ann, bob, cat, spare):
    """An outsider with no key repeats what it has recorded, also to nodes that have restarted or lost the date."""
    tape, is_over = [], []
    for handset in ann, bob:
        handset.record_frames(tape)
        handset.restart()
    trades(valley, "C6", "while it is recorded", [ann, bob, cat], 1000)
    with ThreadPoolExecutor() as pool:
        replays = pool.submit(radio.replay, valley, spare.port, tape, random.Random(1), lambda: is_over)
        try:
            trades(valley, "C6", "among replays", [ann, bob, cat], 2000)
            together(lambda node: node.restart(-99 * DAY), [ann, valley.relays["r0"]])
            bob.recover()
            trades(valley, "C6", "among replays, after restarts", [ann, bob, cat], 3000)
            valley.sleep(HOUR)
        finally:
            is_over.append(True)
    valley.stage("a hundred frames were replayed", lambda: replays.result() >= 100, 0)
    trades(valley, "C6", "after the replays", [ann, bob, cat], 4000)
