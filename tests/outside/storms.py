"""Trade at random, while faults are drawn at random. The seed fixes both, and not the machine's timing."""

import itertools
import random
import threading
import time

from stories import PLACES
from valley import DAY, HOUR, Member, together

CLOCK_ERRORS_S = [-99 * DAY, -3 * DAY, -HOUR, -300, 300, HOUR, 3 * DAY]
STALLS, GUESTS = 3, 3


class Storm:
    def __init__(self, make_valley, seed, villages, members, payments, texts, faults, hours, calm_s=900, wrong_clocks=False, liar=False, relays_apart_s=0, mishaps=0,
                 crashes=0, freezes=0, one_way_cuts=0, openings=False, part_refunds=0, checks=0, upgrade=False):
        dice = self.dice = random.Random(seed)
        self.calm_s, self.span, self.wrong_clocks, self.has_liar = calm_s, calm_s + hours * HOUR, wrong_clocks, liar
        # Each price is used once, so a certificate names its request. One less is a short payment or a part refund.
        self.prices = iter(dice.sample(range(8, 6000, 4), 1400))
        spots = [f"v{n}" for n in range(villages)]
        places = [(spot, "village", 2 * n, 0) for n, spot in enumerate(spots)] + [("market", "market", villages - 1, -0.5)]
        count = max(7, 3 * villages)
        places += [(f"r{n}", "relay", round((n + 0.5) * 2 * villages / count - 1, 2), (0.4, -0.3)[n % 2]) for n in range(count)]
        people = []
        for n in range(members):
            # Every tenth shares the handset of the one before.
            first = n - (n % 10 == 9)
            people.append(Member(f"m{n}", spots[first % villages], [60_000, 60_000, 8_000, 60_000, 0][n % 5], f"h{first}"))
        for debtor, saver in zip(people[::5], people[4::5]) if openings else []:
            saver.opening = dice.randrange(1, debtor.limit)
            debtor.opening = -saver.opening
        self.names, self.stalls = [it.name for it in people], [it.name for it in people[1:1 + STALLS]]
        events = []
        for name, home in {it.household: it.village for it in people}.items():
            if name in [f"h{n + 1}" for n in range(STALLS)] or dice.random() < 0.6:
                events += [{"t": self.after(dice.uniform(0.2, 0.4)), "do": "move", "handset": name, "spot": "market"},
                           {"t": self.after(dice.uniform(0.8, 1)), "do": "move", "handset": name, "spot": home}]
        for at in range(calm_s + 1000, self.span - 1000, 2400):
            edge = dice.uniform(0, 2 * villages - 2)
            events += [{"t": at, "do": "cut", "sites": [name for name, _, x, _ in places if x < edge]}, {"t": at + dice.uniform(200, 600), "do": "heal"}]
        self.valley = make_valley(places, people, spares=[(f"guest{n}", "market") for n in range(GUESTS)], events=events)
        for relay in self.valley.relays.values() if relays_apart_s else []:
            relay.clock_error_s = dice.randint(-relays_apart_s, relays_apart_s)
        for node in self.valley.nodes() if one_way_cuts else []:
            node.tap()
        self.guests = dict(zip(self.names[5:], (self.valley.handsets[f"guest{n}"] for n in range(GUESTS))))
        self.acts = [(self.purchase, payments), (self.sale, payments // 5), (self.conversation, texts // 3), (self.curb, 4), (self.fault, faults), (self.mishap, mishaps)]
        self.acts += [(self.crash_loop, crashes), (self.crash_in_a_restore, crashes // 3), (self.long_freeze, freezes), (self.one_way_cut, one_way_cuts)]
        self.acts += [(self.refund_in_parts, part_refunds), (self.check, checks)]
        # Every other copy of a disk comes back as an image, which its node cannot notice.
        self.has_upgrade, self.as_images = upgrade, itertools.cycle([True, False])

    def after(self, share):
        return self.calm_s + share * (self.span - self.calm_s)

    def play(self):
        valley, dice = self.valley, self.dice
        valley.begin()
        self.prepare()
        for member, guest in self.guests.items():
            guest.become_guest(member)
        self.busy, self.copies = {node: threading.Lock() for node in valley.nodes()}, {}
        # One relay of each ward may forget, lie or die for good.
        self.faulty, wards = [], [set(ward["seats"]) for ward in valley.directory["wards"]]
        for name in dice.sample(sorted(valley.relays), len(valley.relays)):
            sits_in = [seats for seats in wards if name in seats]
            if sits_in and not any(relay.name in seats for relay in self.faulty for seats in sits_in):
                self.faulty.append(valley.relays[name])
        acts = [(act, self.after(dice.random()), random.Random(dice.random())) for act, count in self.acts for _ in range(count)]
        acts += [(self.audit, at, None) for at in range(900, self.span, 900)] + [(self.bury, self.after(0.6), random.Random(dice.random()))]
        acts += [(self.upgrade, self.after(0.5) + dice.uniform(0, 900), node) for node in valley.nodes() if self.has_upgrade]
        together(lambda act: (valley.sleep(act[1] - valley.now()), act[0](act[2])), acts)
        self.conclude()
        valley.settle()

    def prepare(self) -> None:
        """What a kind of storm does in the calm before it."""

    def conclude(self) -> None:
        """What it asks after its last fault."""

    def audit(self, _):
        self.valley.audit()

    def purchase(self, dice):
        payer, payee = dice.sample(self.names, 2)
        payee = next((it for it in [dice.choice(self.stalls)] if it != payer and dice.random() < 0.5), payee)
        devices = [self.valley.home[payer]] + ([self.guests[payer]] if payer in self.guests else [])
        together(lambda device: self.pay(random.Random(dice.random()), device, payer, payee, next(self.prices)), devices)

    def send(self, dice, device, member, path, **body):
        """Now and then the handset is killed as soon as it has answered, or is sent the same request again."""
        body, disks_lost = {"id": next(self.valley.ids), **body}, device.disks_lost
        answer = device.insist("POST", path, body, member)
        if dice.random() < 0.04 and self.busy[device].acquire(blocking=False):
            device.restart()
            self.busy[device].release()
        with device.talking:
            if dice.random() < 0.25 and device.disks_lost == disks_lost:
                device.ask("POST", path, body, member)
        return answer

    def pay(self, dice, device, payer, payee, amount, **more):
        body, luck = {"payer": payer, "payee": payee, "amount": amount, **more}, dice.random()
        if not (payment := self.send(dice, device, payer, "/v1/payments", **body)):
            return
        if luck < 0.06:
            self.valley.sleep(dice.uniform(0, 30))
            device.insist("POST", f"/v1/payments/{payment['id']}/release", {}, payer)
        elif luck < 0.11 and not more:
            self.send(dice, device, payer, "/v1/payments", **body)
        elif luck < 0.3:
            # Much later, and perhaps to a copy of the disk that has the request.
            self.valley.sleep(900)
            with device.talking:
                if device.find("payments", payer, id=payment["id"]):
                    device.ask("POST", "/v1/payments", {"id": payment["id"], **body}, payer)

    def sale(self, dice):
        seller, price = dice.choice(self.stalls), next(self.prices)
        till, customer = self.valley.home[seller], dice.choice([name for name in self.names if name != seller])
        # An older sale at the same price, which nobody pays.
        till.sell(price, seller)
        if not (sale := self.send(dice, till, seller, "/v1/sales", seller=seller, amount=price)):
            return
        price -= dice.random() < 0.1
        self.pay(dice, self.valley.home[customer], customer, seller, price, sale=sale["number"])
        part = {"amount": price - 1} if dice.random() < 0.3 else {}
        # A refund is asked for again and again, so that some of the asking meets a blank or restored disk.
        for _ in range(dice.choice([0, 1000])):
            if self.valley.now() > self.span + 900:
                break
            if taking := till.find("takings", seller, payer=customer, amount=price):
                till.refund(taking, **part)
            self.valley.sleep(300)

    def refund_in_parts(self, dice):
        """Parts are asked for over an hour or two, whatever befalls the till meanwhile, and come to more than the taking."""
        seller, (*parts, price) = dice.choice(self.stalls), sorted(next(self.prices) for _ in range(6))
        till, customer = self.valley.home[seller], dice.choice([name for name in self.names if name != seller])
        self.valley.home[customer].pay(seller, price, customer)
        for amount in parts:
            self.valley.sleep(dice.choice([0, 600, 1800]))
            if taking := till.find("takings", seller, payer=customer, amount=price):
                self.send(dice, till, seller, "/v1/refunds", payer=customer, seq=taking["seq"], amount=amount)

    def check(self, dice):
        member = dice.choice(self.names + self.stalls * 3)
        self.valley.home[member].insist("POST", "/v1/account/check", {}, member)

    def upgrade(self, node):
        """From the first upgrade on, a node that any fault restarts is upgraded too."""
        self.valley.harrow = self.valley.latest_harrow
        while not ((process := node.process) and process.args[0] == self.valley.harrow):
            if self.busy[node].acquire(timeout=1):
                node.restart()
                self.busy[node].release()

    def conversation(self, dice):
        pair = self.names[(n := dice.randrange(0, len(self.names), 2))], self.names[(n * 7 + 3) % len(self.names)]
        for _ in range(3):
            sender, recipient = dice.sample(pair, 2)
            device, body = self.valley.home[sender], f"{dice.getrandbits(32)} " + "is the cheese any good ✓ " * dice.choice([1, 1, 1, 2, 12])
            self.send(dice, device, sender, "/v1/texts", sender=sender, recipient=recipient, body=body)
            self.valley.sleep(dice.choice([0, 60, 600]))
        received = [text["number"] for text in device.listed("inbox", sender)]
        with device.talking:
            if dice.random() < 0.3 and received == [text["number"] for text in device.listed("inbox", sender)]:
                sent = [text["id"] for text in device.listed("texts", sender)]
                device.ask("POST", "/v1/texts/move", {"to": dice.choice(["deleted", "archived"]), "received": received, "sent": sent}, sender)

    def curb(self, dice):
        desk, member = self.valley.desk, dice.choice(self.names[1 + STALLS:])
        act, terms = dice.choice([("freeze", {"frozen": True}), ("limit", {"limit": 1000})])
        if amendment := desk.amend(act, member=member, **terms):
            self.valley.wait_for(lambda: desk.is_in_force(amendment) or self.valley.sleep(60), hours=1)
            for _ in range(3):
                self.valley.home[member].pay(self.stalls[0], next(self.prices), member)
            self.valley.sleep(1200)
            if act == "freeze":
                desk.amend(act, member=member, frozen=False)

    def bury(self, dice):
        """A relay dies for good, and the steward replaces it. Or it begins to lie."""
        relay = self.faulty[0]
        self.busy[relay].acquire()
        if self.has_liar:
            relay.call("POST", "/v1/faults/lie")
            return relay.did("lie")
        relay.kill()
        self.valley.sleep(1800)
        relay.replace()

    def fault(self, dice):
        valley, kind = self.valley, dice.choice(["kill", "pause", "copy", "copy", "backup", "blank"])
        handsets = [it for it in set(valley.home.values()) if it is not valley.desk]
        handsets = sorted(handsets, key=lambda it: it.name) + [valley.home[stall] for stall in self.stalls] * (len(handsets) // 8)
        relays = list(valley.relays.values()) if kind in ("kill", "pause") else self.faulty
        node = dice.choice(relays if dice.random() < 0.25 else handsets)
        if not self.busy[node].acquire(blocking=False):
            return
        is_relay, down_s = node in relays, dice.uniform(20, 400)
        copy = node.copy_disk() if kind == "copy" or kind == "backup" and is_relay else node.save_backup() if kind == "backup" else None
        valley.sleep(dice.uniform(300, 1800) if copy else 0)
        if self.wrong_clocks and (not is_relay or node in self.faulty) and kind != "pause":
            node.clock_error_s = dice.choice(CLOCK_ERRORS_S + [0] * 3)
        if kind in ("backup", "blank") and not is_relay:
            node.recover(copy)
        else:
            node.pause() if kind == "pause" else node.kill() if kind == "kill" else node.lose_disk(copy, bool(copy) and next(self.as_images))
            valley.sleep(down_s)
            node.resume() if kind == "pause" else node.start()
        node.ask("GET", "/v1/status", quietly=True)
        self.busy[node].release()

    def mishap(self, dice):
        """A handset's disk is full for a while, or a page of it is ruined, or it is lost. Its backup may be added when it is in use again."""
        valley, kind = self.valley, dice.choice(["full", "ruined", "lost", "lost", "none"])
        node = valley.home[dice.choice(self.names[1:] + self.stalls * 3)]
        if not self.busy[node].acquire(blocking=False):
            return
        backup = node.save_backup()
        valley.sleep(dice.uniform(60, 1500))
        node.set_room(1024) if kind == "full" else node.damage(dice, True) if kind == "ruined" else node.recover() if kind == "lost" else None
        valley.sleep(dice.choice([0, 60, 300, 900]))
        node.set_room() if kind == "full" else node.add_backup(backup) if dice.random() < 0.8 else None
        self.busy[node].release()

    def seize(self, dice):
        """A member's handset, or any number of one ward's relays, but for those that another fault has."""
        member = dice.choice(self.names[1:] + self.stalls * 3)
        relays = dice.sample(self.valley.witnesses(member), dice.choice([1, 1, 2, 3, 7]))
        nodes = relays if dice.random() < 0.3 else [self.valley.home[member]]
        return member, [node for node in nodes if self.busy[node].acquire(blocking=False)]

    def crash_loop(self, dice):
        """They are killed again and again, with no regard for a start or a request that is under way, while a member pays and writes."""
        def loop(node):
            for _ in range(dice.randint(5, 25)):
                time.sleep(dice.uniform(0, dice.choice([0.03, 0.3, 1])))
                node.kill()
                node.start(waits=False)
            node.restart()
            self.valley.stage(f"{node.name} answers again", lambda: node.name in self.valley.relays or node.look())
            self.busy[node].release()

        def trade():
            device = self.valley.home[member]
            for _ in range(3):
                device.pay(other, next(self.prices), member)
                device.text(other, f"{dice.getrandbits(32)} did that arrive", member)
                device.insist("GET", "/v1/backup", member=member, raw=True)

        member, nodes = self.seize(dice)
        other = dice.choice([name for name in self.names if name != member])
        together(lambda node: loop(node) if node else trade(), [*nodes, None])

    def crash_in_a_restore(self, dice):
        """A handset is killed as it takes its backup: as a blank one, or while it is in use."""
        node = self.valley.home[dice.choice(self.names[1:])]
        if not self.busy[node].acquire(blocking=False):
            return
        backup, crashes = node.save_backup(), sorted(dice.uniform(0, dice.choice([0.01, 0.05, 0.25])) for _ in range(4))
        self.valley.sleep(dice.uniform(60, 900))
        if dice.random() < 0.5:
            node.recover(backup, crashes=crashes)
        else:
            for real_s in crashes:
                node.add_backup(backup, real_s)
        self.busy[node].release()

    def long_freeze(self, dice):
        """They are stopped for up to three hours, and wake with all that they knew. Requests wait."""
        def freeze(node):
            with node.talking:
                node.pause()
                self.valley.sleep(frozen_s)
                node.resume()
            self.busy[node].release()

        frozen_s = dice.uniform(1200, dice.choice([HOUR, 3 * HOUR]))
        together(freeze, self.seize(dice)[1])

    def one_way_cut(self, dice):
        """They hear and are not heard, or the reverse, for up to an hour."""
        (_, nodes), way = self.seize(dice), dice.choice(["in", "out"])
        for node in nodes:
            node.lost_way = way
            node.did("one-way cut", way=way)
        self.valley.sleep(dice.uniform(300, HOUR))
        for node in nodes:
            node.lost_way = None
            self.busy[node].release()


def old_copies_in_a_ward_that_shares_fences(make_valley, seed):
    """While the relays are idle, handsets come back from copies that lack a payment: made, taken, or left half done."""
    dice, people = random.Random(seed), [Member(f"m{n}", ("West", "East")[n % 2], 50_000) for n in range(104)]
    valley = make_valley(PLACES, people)
    valley.begin()
    valley.wait_for(lambda: valley.now() > 2 * HOUR and valley.is_settled(), hours=4)
    handsets, prices = dice.sample(list(valley.handsets.values())[1:], 60), iter(range(1000, 9000, 7))
    copies = {handset: handset.copy_disk() for handset in handsets[:36]}
    for payer, payee in zip(handsets[:12], handsets[12:24]):
        payer.pay(payee.name, next(prices))
    valley.wait_for(valley.is_settled, hours=3)
    away = list(valley.relays.values())[4:]
    together(lambda relay: relay.pause(), away)
    for payer in handsets[24:28]:
        payer.pay("m0", next(prices))
    valley.sleep(600)
    together(lambda handset: handset.lose_disk(copies[handset]), copies)
    together(lambda relay: relay.resume(), away)
    valley.sleep(HOUR)
    together(lambda handset: handset.restart() if handset.process else handset.start(), handsets)
    valley.sleep(2 * HOUR)
    for payer in handsets[:28:2]:
        payer.pay("m0", next(prices))
    valley.settle()


def storm(**sizes):
    return lambda make_valley, seed: Storm(make_valley, seed, **sizes).play()


# Five villages make one ward, and eight make two.
STORMS = {
    "storm": storm(villages=5, members=40, payments=200, texts=180, faults=60, hours=3),
    "storm_with_wrong_clocks": storm(villages=5, members=40, payments=200, texts=180, faults=60, hours=3, wrong_clocks=True),
    "storm_with_relays_clocks_apart": storm(villages=5, members=40, payments=200, texts=180, faults=60, hours=3, relays_apart_s=HOUR),
    "storm_with_a_liar": storm(villages=2, members=24, payments=120, texts=90, faults=40, hours=3, liar=True),
    "storm_in_a_ward_that_shares_fences": storm(villages=2, members=120, payments=200, texts=120, faults=100, hours=3, calm_s=3 * HOUR),
    "storm_of_mishaps": storm(villages=2, members=16, payments=120, texts=150, faults=10, hours=4, mishaps=70),
    "storm_of_crashes": storm(villages=2, members=16, payments=60, texts=60, faults=10, hours=4, crashes=36),
    "storm_of_long_freezes": storm(villages=3, members=24, payments=120, texts=90, faults=20, hours=5, freezes=24),
    "storm_of_one_way_cuts": storm(villages=3, members=24, payments=120, texts=90, faults=20, hours=4, one_way_cuts=40),
    "storm_of_checks_and_part_refunds": storm(villages=8, members=40, payments=120, texts=60, faults=60, hours=3, openings=True, part_refunds=20, checks=40),
    "old_copies_in_a_ward_that_shares_fences": old_copies_in_a_ward_that_shares_fences,
}
UPGRADE_STORMS = {"storm_with_an_upgrade": storm(villages=8, members=40, payments=200, texts=180, faults=60, hours=3, upgrade=True)}
# It is played only when it is named.
CROWD = {"thousand_processes": storm(villages=23, members=1030, payments=400, texts=300, faults=60, hours=2, calm_s=HOUR)}
