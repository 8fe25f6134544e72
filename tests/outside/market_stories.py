"""A small market, whose shoppers stay for five hours."""

from collections.abc import Callable

from book_stories import TWO_WARDS
from stories import STORIES
from valley import HOUR, Member, Valley, together

OPENS_S, CLOSES_S = 2 * HOUR, 7 * HOUR
SHOPPERS = [f"shopper{n}" for n in range(30)]


def shoppers_are_paid_from_home(make_valley: Callable[..., Valley], seed: int) -> None:
    """They are also written to. The stall restarts, and so does a shopper who then spends what it was paid while it was off."""
    def trade() -> None:
        for number in range(150):
            valley.sleep(OPENS_S + 60 + min(15 * number, 450) + 110 * max(number - 30, 0) - valley.now())
            valley.home[SHOPPERS[number % len(SHOPPERS)]].pay("stall", 100 + number)

    def within_the_hour(promise: str, what: str, condition: Callable[[], object]) -> None:
        valley.expect(promise, what, valley.wait_for(condition, 1))

    def from_home(number: int) -> None:
        valley.sleep(OPENS_S + 1200 * (number + 1) - valley.now())
        shopper = valley.home[SHOPPERS[number]]
        ann.pay(shopper.name, 1000 + number)
        ann.text(shopper.name, f"bring {number + 2} loaves")
        together(lambda case: within_the_hour(*case), [("M16", f"{shopper.name} is paid", lambda: shopper.find("takings", amount=1000 + number)),
                                                       ("T9", f"{shopper.name} has the text", lambda: shopper.find("inbox"))])

    def restarts() -> None:
        valley.sleep(OPENS_S + 1800 - valley.now())
        eve.kill()
        id = ann.pay("eve", 2000)
        valley.stage("the quorum signs", lambda: ann.find("payments", id=id, waiting="receipt"))
        eve.start()
        stall.restart()
        sale = stall.sell(2000)
        eve.pay("stall", 2000, sale=sale["number"])
        within_the_hour("B8", "the sale is paid", lambda: stall.insist("GET", f"/v1/sales/{sale['id']}")["state"] == "paid" or valley.sleep(30))

    members = [Member("sam", "West", 50_000), Member("stall", "West", 50_000), Member("ann", "East", 50_000), Member("eve", "East", 0)]
    members += [Member(name, "East", 50_000) for name in SHOPPERS]
    events = [{"t": at, "do": "move", "handset": it.name, "spot": spot or it.village}
              for at, spot in [(OPENS_S, "market"), (CLOSES_S, None)] for it in members if it.name not in ("sam", "ann")]
    valley = make_valley([place for place in TWO_WARDS if place[0] != "fair"], members, events=events)
    ann, eve, stall = (valley.home[name] for name in ("ann", "eve", "stall"))
    valley.begin()
    together(lambda act: act(), [trade, restarts, lambda: together(from_home, range(8))])
    valley.settle()


STORIES["shoppers_are_paid_from_home"] = shoppers_are_paid_from_home
