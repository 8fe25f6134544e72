"""What the members do, and what befalls their valley meanwhile. All times are the valley's."""

import random
import time

STALLHOLDER = "m0"
# In the machine's time.
LOOK_EVERY_S = 0.4
DOWN_S = (20, 400)


def plan_requests(valley, dice, options):
    """For each handset, its requests as (time, path, body), in order."""
    members, span = list(valley.homes), options.minutes * 60
    plans = {name: [] for name, node in valley.nodes.items() if not node.is_relay}
    count = 0
    while count < options.payments:
        # Half of the trade falls in a rush, a sixth of the time long.
        at = dice.uniform(0, span) if dice.random() < 0.5 else dice.uniform(span / 3, span / 2)
        payer, payee = dice.sample(members, 2)
        payee = STALLHOLDER if payer != STALLHOLDER and dice.random() < 0.4 else payee
        amount = dice.choice([500, dice.randrange(1, 2000), dice.randrange(1, 2000), dice.randrange(1, 9000)])
        devices = [valley.homes[payer]] * dice.choice([1, 1, 1, 1, 3])
        devices += [guest for guest, member in valley.guests.items() if member == payer]
        for place, device in enumerate(devices):
            body = {"id": dice.getrandbits(52), "payer": payer, "payee": payee, "amount": amount + place}
            plans[device].append((at, "/v1/payments", body))
            if dice.random() < 0.06:
                plans[device].append((at + dice.uniform(0, 20), f"/v1/payments/{body['id']}/release", None))
        count += len(devices)
    friends = [dice.sample(members, 2) for _ in range(len(members))]
    for number in range(options.texts):
        sender, recipient = dice.sample(dice.choice(friends), 2)
        words = f"{number}: " + "is the cheese any good ✓ " * dice.choice([1, 1, 1, 1, 2, 2, 3, 12])
        body = {"id": dice.getrandbits(52), "sender": sender, "recipient": recipient, "body": words}
        plans[valley.homes[sender]].append((dice.uniform(0, span), "/v1/texts", body))
    return {name: sorted(plan, key=lambda request: request[0]) for name, plan in plans.items()}


def be_a_client(node, plan, is_over):
    """Makes each request until it is answered, some of them twice, and keeps looking at the handset."""
    dice = random.Random(node.name)
    while not is_over.is_set():
        while plan and plan[0][0] <= node.valley.now():
            (_, path, body), disks_lost = plan[0], node.disks_lost
            tries = (1 + (dice.random() < 0.2)) if body else 0
            if not body:
                node.ask("POST", path)
            while tries and not is_over.is_set():
                with node.talking:
                    # An id means nothing to a disk that never saw it, so a client does not repeat it there.
                    if node.disks_lost != disks_lost:
                        break
                    node.take_back()
                    tries -= node.ask("POST", path, body) is not None
                time.sleep(LOOK_EVERY_S / 4 if tries else 0)
            plan.pop(0)
        node.look()
        node.take_back()
        node.answer_held()
        time.sleep(LOOK_EVERY_S)


def plan_faults(valley, dice, options):
    """For each node, its faults as (time, kind, how long). Only one relay of each ward ever forgets."""
    wards = [ward["seats"] for ward in valley.directory["wards"]]
    forgetful, span = [dice.choice(seats) for seats in wards], options.minutes * 60
    handsets = sorted(set(valley.homes.values()))
    handsets += [valley.homes[STALLHOLDER]] * 4
    plans = {name: [] for name in valley.nodes}
    for _ in range(options.faults):
        at, kind = dice.uniform(120, span), dice.choice(["kill", "kill", "pause", "pause", "restore", "wipe"])
        relays = forgetful if kind in ("restore", "wipe") else dice.choice([dice.choice(wards), list(valley.nodes)])
        plan = plans[dice.choice(relays if dice.random() < 0.4 else handsets)]
        plan.append((at, kind, dice.uniform(*DOWN_S)))
        if kind == "restore":
            plan.append((dice.uniform(max(60, at - 1500), at), "backup", 0))
    blackout = dice.uniform(span / 2, span)
    for relay in dice.choice(wards):
        plans[relay].append((blackout, "kill", 60))
    return {name: sorted(plan) for name, plan in plans.items()}


def befall(node, plan):
    for at, kind, down_s in plan:
        node.valley.sleep(at - node.valley.now())
        if kind == "backup":
            node.back_up()
            continue
        if kind == "pause":
            node.pause()
        elif kind == "wipe" or (kind == "restore" and node.copy.exists()):
            node.lose_disk(kind)
        else:
            node.kill()
        node.valley.sleep(down_s)
        node.resume() if kind == "pause" else node.start()
        # Long enough to have made its database, which the next fault may copy or remove.
        while node.ask("GET", "/v1/status") is None and node.process.poll() is None:
            time.sleep(0.02)
