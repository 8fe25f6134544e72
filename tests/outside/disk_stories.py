"""Stories of disks that are wiped, put back, damaged or full, and of backups that are taken far from where they were made."""

import json
import random
import shutil
from functools import partial

from stories import UNFINISHED, closes_the_books, enacts, ends, overtakes, pays, puts_back, refunds, story, writes
from valley import HOUR, PIN, together

FEED_NOTICES = 20_000
# Stories that begin on an earlier version of the program.
UPGRADES = {}


def completes(valley, promise, what, payer, payee, amount, member=None):
    id = payer.pay(payee, amount, member)
    valley.expect(promise, what, valley.wait_for(lambda: payer.find("payments", member, id=id, state="completed"), 6))


def tries_to_spend_twice(valley, ann, forgetful, is_put_back=False, as_image=True):
    """Two relays miss a payment of all her credit. So many of its signers forget it, and the others are away for two hours."""
    pays(valley, ann, "sam", 100)
    relays = [valley.relays[f"r{n}"] for n in (0, 2, 3, 4, 5, 1, 6)]
    signers, absent = relays[:5], relays[5:]
    copy, copies = ann.copy_disk(), {relay: is_put_back and relay.copy_disk() or None for relay in signers[:forgetful]}
    together(lambda relay: relay.kill(), absent)
    pays(valley, ann, "bob", 49_900)
    together(lambda relay: relay.lose_disk(copies[relay], as_image) if relay in copies else relay.kill(), signers)
    puts_back(ann, copy)
    together(lambda relay: relay.start(), [*copies, *absent])
    ann.pay("cat", 49_800)
    valley.sleep(2 * HOUR)
    together(lambda relay: relay.start(), signers[forgetful:])


@story
def three_relays_are_wiped_at_once(valley, ann, bob):
    tries_to_spend_twice(valley, ann, 3)
    completes(valley, "R11", "the ward comes back", bob, "ann", 1000)


@story
def four_relays_are_wiped_at_once(valley, ann, bob):
    tries_to_spend_twice(valley, ann, 4)
    completes(valley, "R11", "the ward comes back", bob, "ann", 1000)


@story
def five_relays_are_wiped_at_once(valley, ann):
    """No witness is left that knows of the payment, so the ward must stay halted."""
    tries_to_spend_twice(valley, ann, 5)
    valley.sleep(2 * HOUR)
    return UNFINISHED


@story
def three_relays_are_put_back_at_once(valley, ann, bob):
    tries_to_spend_twice(valley, ann, 3, is_put_back=True, as_image=False)
    valley.sleep(HOUR)
    valley.audit()
    completes(valley, "R11", "the ward comes back", bob, "ann", 1000)


@story
def three_relays_are_put_back_as_images(valley, ann, bob):
    tries_to_spend_twice(valley, ann, 3, is_put_back=True)
    valley.sleep(HOUR)
    valley.audit()
    completes(valley, "R11", "the ward comes back", bob, "ann", 1000)


@story
def ward_loses_power_and_two_relays_stay_down(valley, ann):
    pays(valley, ann, "bob", 1000)
    relays = list(valley.relays.values())
    together(lambda relay: relay.kill(), relays)
    together(lambda relay: relay.start(), relays[1:6])
    valley.sleep(HOUR)
    for relay in relays[1:4]:
        (relay.folder / "not-restored").touch()
    completes(valley, "R11", "five relays come back on their keepers' word", ann, "bob", 1100)
    together(lambda relay: relay.kill(), relays[1:6])
    together(lambda relay: relay.start(), relays[:6])
    completes(valley, "R11", "six relays come back alone", ann, "bob", 1200)
    relays[6].start()


@story
def lost_handset_comes_back_with_a_pending_payment(valley, ann, bob, spare):
    """It had two votes. The owner sees on a new handset that it was not made, and pays again."""
    pays(valley, ann, "bob", 1000)
    away = list(valley.relays.values())[2:]
    together(lambda relay: relay.pause(), away)
    id = ann.pay("bob", 1100)
    valley.sleep(900)
    ann.kill()
    together(lambda relay: relay.resume(), away)
    spare.recover(members=["ann"])
    valley.stage("the new handset is checked", spare.is_checked)
    pays(valley, spare, "bob", 1101)
    was_paid = bool(bob.find("takings", amount=1100))
    valley.made_again.add(id)
    ann.start()
    ends(valley, ann, id, "completed", "released")
    valley.expect("R1", "the old handset ends it as the new one did", ann.find("payments", id=id)["state"], "completed" if was_paid else "released")


def writes_from_a_blank_handset_and_goes_back(valley, ann, bob, as_image):
    """The disk is put back by hand, and bob never heard from it."""
    valley.sleep(HOUR)
    bob.kill()
    ann.text("bob", "first: meet me at noon")
    copy = ann.copy_disk()
    overtakes(valley, ann, bob, "second: not at noon after all", arrived=1)
    puts_back(ann, copy, as_image)
    valley.wait_for(lambda: ann.find("texts", overtaken=True), hours=6)
    valley.expect("T3", "the old text stays with its writer", [text["body"] for text in bob.listed("inbox")], ["second: not at noon after all"])


@story
def texts_from_a_blank_handset_and_then_an_old_disk(valley, ann, bob):
    writes_from_a_blank_handset_and_goes_back(valley, ann, bob, as_image=False)


@story
def texts_from_a_blank_handset_and_then_an_old_image(valley, ann, bob):
    writes_from_a_blank_handset_and_goes_back(valley, ann, bob, as_image=True)


@story
def payment_is_repeated_on_an_older_disk(valley, ann):
    """The client names the start that it saw, as the pages do."""
    copy, start = ann.copy_disk(), ann.insist("GET", "/v1/status").get("start")
    more = {} if start is None else {"start": start}
    id = ann.pay("bob", 1000, **more)
    ends(valley, ann, id, "completed")
    for lose_disk in lambda: puts_back(ann, copy), ann.recover:
        lose_disk()
        status, _ = ann.call("POST", "/v1/payments", {"id": id, "payee": "bob", "amount": 1000, **more}, {"Harrow-Session": ann.session("ann")})
        valley.expect("A9", "a repeat that the disk cannot know", status, 409)


@story
def payment_is_repeated_with_no_start(valley, ann, bob):
    copy, id = ann.copy_disk(), ann.pay("bob", 1000)
    ends(valley, ann, id, "completed")
    for amount in range(1, 5):
        pays(valley, ann, "cat", amount)
    for lose_disk in lambda: puts_back(ann, copy), ann.recover:
        lose_disk()
        valley.stage("it has caught up", ann.is_checked)
        # The check of repeats would demand the first try's `keyed_s`, which was lost with the disk.
        ann.aside("/v1/payments", {"id": id, "payee": "bob", "amount": 1000}, "ann")
        ends(valley, ann, id, "completed")
    valley.expect("A9", "the payments for one id", len(bob.listed("takings")), 1)


@story
def old_backups_whose_payees_hold_nothing(valley, ann, bob, cat, farm):
    """The books close on three pending requests: one was refused, one cancelled, and one paid to a handset that is then lost."""
    pays(valley, ann, "sam", 100)
    together(lambda relay: relay.pause(), valley.relays.values())
    ids = {ann: ann.pay("sam", 60_000), bob: bob.pay("sam", 3100), cat: cat.pay("dan", 3200)}
    backups = {payer: payer.save_backup() for payer in ids}
    bob.insist("POST", f"/v1/payments/{ids[bob]}/release", {})
    together(lambda relay: relay.resume(), valley.relays.values())
    for payer, id in ids.items():
        ends(valley, payer, id, "completed", "refused", "released")
    outcomes = {payer: payer.find("payments", id=id)["state"] for payer, id in ids.items()}
    closes_the_books(valley, [ann, bob, cat])
    farm.recover()
    for payer, backup in backups.items():
        payer.recover(backup)
    for payer, id in ids.items():
        ends(valley, payer, id, "completed", "lapsed", "refused", "released")
        state = payer.find("payments", id=id)["state"]
        valley.expect("R8", f"a request that was {outcomes[payer]} is now {state}, which is the same or lapsed", state in (outcomes[payer], "lapsed"))


@story
def housemate_recovers_alone(valley, ann, farm):
    """Dan's payment is half done when the handset is lost. Eve types her words only later."""
    pays(valley, ann, "eve", 700), writes(valley, ann, "eve", "for eve"), writes(valley, ann, "dan", "for dan")
    backup, away = farm.save_backup(), list(valley.relays.values())[4:]
    together(lambda relay: relay.pause(), away)
    farm.pay("ann", 1100, "dan")
    valley.sleep(900)
    farm.recover(members=["dan"])
    together(lambda relay: relay.resume(), away)
    completes(valley, "R9", "dan pays without eve's words", farm, "ann", 1200, "dan")
    writes(valley, ann, "dan", "for dan again")
    ann.pay("eve", 800), ann.text("eve", "while you were away")
    valley.sleep(HOUR)
    with farm.talking:
        status, _ = farm.call("POST", "/v1/household/words", {"words": valley.words["eve"], "new_pin": PIN}, {"Harrow-Session": farm.session("dan")})
        valley.expect("R9", "eve enters her words later", status, 200)
        farm.restart()
        farm.members = ["dan", "eve"]
        farm.did("holds", members=farm.members, guest=False)
    completes(valley, "R9", "eve spends what she was paid before the loss", farm, "ann", 700, "eve")
    valley.settle()

    def inbox(member):
        farm.sessions.clear()
        status, data = farm.call("GET", "/v1/inbox", None, {"Harrow-Session": farm.session(member)})
        return {text["number"]: text["body"] for text in json.loads(data)} if status == 200 else {}

    # A backup that is added to a disk in use numbers the inbox afresh, which the record's checks would take for texts that came twice.
    with farm.talking:
        farm.members, before = [], inbox("dan") | inbox("eve")
    farm.call("POST", "/v1/backup", backup.read_bytes(), {"Harrow-Session": farm.session("eve")})
    valley.wait_for(lambda: len(inbox("eve")) == 2, 1)
    after = inbox("dan") | inbox("eve")
    valley.expect("R10", "the backup adds to the newer texts", [*inbox("dan").values(), *inbox("eve").values()], ["for dan", "for dan again", "for eve", "while you were away"])
    valley.expect("R10", "numbers that name another text than they did", [number for number in before if after.get(number, before[number]) != before[number]], [])
    return UNFINISHED


@story
def backups_across_charters(valley, sam, ann, bob, farm, spare):
    """One is restored under an older charter, one after a housemate has left, and one after a move to a new key."""
    def todays_charter():
        return sam.insist("GET", "/v1/charter", raw=True)

    enacts(valley, sam.amend("admit", name="fay", home="West", limit=3000, application=valley.apply("fay")))
    spare.recover(members=["fay"], first=True, charter=todays_charter())
    pays(valley, spare, "ann", 1000), writes(valley, spare, "ann", "hello"), writes(valley, ann, "fay", "welcome"), pays(valley, ann, "fay", 300)
    ann.recover(ann.save_backup())
    completes(valley, "R10", "ann pays a newcomer after a restore under the first charter", ann, "fay", 400)

    writes(valley, ann, "dan", "for dan"), writes(valley, ann, "eve", "for eve"), pays(valley, farm, "bob", 500, "dan")
    backup = farm.save_backup()
    with farm.talking:
        farm.members = ["dan"]
    sam.amend("leave", member="eve", leaving=True)
    valley.stage("eve has left", lambda: any(it["left"] for it in sam.ask("GET", "/v1/steward/members", member="sam", quietly=True)))
    farm.recover(backup, charter=todays_charter(), leavers=["eve"])
    completes(valley, "R10", "dan pays after a restore from before eve left", farm, "bob", 600, "dan")

    writes(valley, ann, "bob", "under the old key")
    backup = bob.save_backup()
    with bob.talking:
        bob.start_blank()
        slip = json.loads(bob.call("POST", "/v1/recovery/move", {"words": valley.words["bob"]})[1])["slip"]
        bob.kill()
        enacts(valley, sam.amend("move", proof=slip))
        bob.recover(backup, charter=todays_charter())
    completes(valley, "R10", "bob pays after a restore from before a move", bob, "ann", 700)
    writes(valley, bob, "ann", "under the new key")


@story
def disks_of_another_exchange(valley, ann, bob, spare):
    """It is founded by the same members with the same words, listed in another order."""
    ann.pay("bob", 1000), ann.text("bob", "for bob alone")
    backups = [ann.save_backup()]
    pays(valley, bob, "ann", 1100)
    backups.append(ann.save_backup())
    plan = valley.root / "second plan"
    shutil.copytree(valley.founded.parent, plan, ignore=shutil.ignore_patterns("founded"))
    head, steward, *members = (plan / "members.csv").read_text().splitlines()
    (plan / "members.csv").write_text("\n".join([head, steward, *reversed(members)]) + "\n")
    valley.run("found", plan, "--now")
    first, valley.founded = valley.founded, plan / "founded"
    spare.start_blank()
    valley.founded = first
    spare.call("POST", "/v1/recovery/words", {"words": valley.words["ann"], "new_pin": PIN})
    for backup in backups:
        valley.expect("R10", "another exchange's backup", spare.call("POST", "/v1/recovery/finish", backup.read_bytes())[0], 422)
    spare.kill()

    folder, relay = valley.root / "stranger", valley.relays["r0"]
    shutil.copytree(plan / "founded" / "relays" / "r0", folder)
    relay.kill()
    shutil.copy(relay.disk, folder), shutil.copy(relay.folder / "settings.toml", folder)
    stranger = valley.spawn("stranger", "relay", folder)
    valley.expect("A10", "a relay with another exchange's database refuses to start", valley.wait_for(stranger.poll, 1))
    stranger.kill(), stranger.wait()
    shutil.copy(folder / "node.redb", relay.disk)
    relay.start()
    valley.expect("A10", "files that it has set aside", [it.name for it in folder.glob("node.redb.*")], [])


@story
def bits_and_pages_are_damaged(valley, ann, bob, cat):
    """A flipped bit must lose nothing. A ruined page may, if the handset then says so."""
    def lists():
        valley.stage("bob answers", lambda: bob.look(fully=True))
        return [bob.listed(name) for name in ("payments", "takings", "texts", "inbox")]

    dice = random.Random(valley.start_unix_s)
    for turn in range(10):
        pays(valley, ann, "bob", 1000 + turn), pays(valley, bob, "cat", 2000 + turn)
        writes(valley, ann, "bob", f"to bob {turn}"), writes(valley, bob, "cat", f"from bob {turn}")
        with bob.talking:
            before, is_ruined = lists(), turn >= 5
            place = bob.damage(dice, is_ruined)
            is_whole = all(item in now for then, now in zip(before, lists()) for item in then)
            valley.expect("A7", f"after damage at {place}, all is there or the loss is told", is_whole or is_ruined and bool(bob.listed("account").get("loss")))
            bob.call("POST", "/v1/loss/dismiss", {}, {"Harrow-Session": bob.session("bob")})


@story
def disks_are_full(valley, ann, bob, cat):
    """First a payee's, then a payer's in the middle of a payment, and then three relays'."""
    pays(valley, ann, "bob", 100)
    bob.set_room(1024)
    payment, text = ann.pay("bob", 1000), ann.text("bob", "is there room?")
    valley.sleep(HOUR)
    valley.expect("A7", "a full disk confirms a payment or a text", bool(ann.find("payments", id=payment, state="completed") or ann.find("texts", id=text, delivered=True)), False)
    request = {"id": next(valley.ids), "payer": "bob", "payee": "cat", "amount": 1100}
    valley.expect("A7", "a full disk takes a payment", bool(bob.ask("POST", "/v1/payments", request, "bob")), False)
    bob.set_room()
    bob.insist("POST", "/v1/payments", request)
    valley.expect("A8", "with room again, all arrives", valley.wait_for(lambda: bob.find("takings", amount=1000) and bob.find("inbox") and cat.find("takings", amount=1100), 6))

    cat.pay("ann", 1200)
    cat.set_room(1024)
    valley.sleep(1800)
    cat.set_room()
    valley.expect("A8", "a half-done payment is finished", valley.wait_for(lambda: cat.find("payments", amount=1200, state="completed"), 6))

    relays = [valley.relays[name] for name in ("r1", "r3", "r5")]
    together(lambda relay: relay.set_room(1024), relays)
    ann.pay("cat", 1300)
    valley.expect("A7", "relays with full disks vote", valley.wait_for(lambda: cat.find("takings", amount=1300), 1), False)
    together(lambda relay: relay.set_room(), relays)
    valley.expect("A8", "they vote once they have room", valley.wait_for(lambda: cat.find("takings", amount=1300), 6))


@story
def backup_is_added_to_a_till_in_use(valley, ann, bob):
    """Its clock is two hours behind. It has taken the payment of a sale that only the backup has, and has been sent a text again."""
    pays(valley, ann, "bob", 100), writes(valley, ann, "bob", "only in the backup")
    bob.pause()
    id, copy = ann.text("bob", "on both disks"), ann.copy_disk()
    bob.resume()
    valley.stage("it is delivered", lambda: ann.find("texts", id=id, delivered=True))
    sale, backup = bob.sell(900), bob.save_backup()
    bob.clock_error_s = -2 * HOUR
    bob.recover(), puts_back(ann, copy)
    valley.stage("the blank till is checked, and has the text", lambda: bob.is_checked() and bob.find("inbox"))
    pays(valley, ann, "bob", 900, sale=sale["number"], note="eggs")
    valley.stage("it knows what the payment was for", lambda: "eggs" in str(bob.insist("GET", "/v1/statement")))
    bob.add_backup(backup)
    valley.stage("the till is checked again", bob.is_checked)
    valley.expect("S2", "a sale that was paid before its backup came", bob.insist("GET", f"/v1/sales/{sale['id']}")["state"], "paid")
    bob.insist("POST", "/v1/texts/move", {"to": "deleted", "received": [text["number"] for text in bob.listed("inbox")]})
    valley.expect("T5", "the feed has no deleted text's body", [it["body"] for it in bob.insist("GET", "/v1/feed")["notices"] if it.get("body")], [])


@story
def feed_overflows(valley, farm):
    """Texts between housemates need no radio, and each makes two notices."""
    def numbers(member):
        found = []
        while notices := farm.aside(f"/v1/feed?after={found[-1] if found else 0}", member=member)["notices"]:
            found += [notice["number"] for notice in notices]
        return found

    with farm.talking:
        farm.members = []
    for n in range(FEED_NOTICES // 2 + 50):
        farm.aside("/v1/texts", {"id": next(valley.ids), "recipient": "eve", "body": str(n)}, "dan")
    valley.stage("all are delivered", lambda: farm.aside("/v1/texts", member="dan")[-1]["delivered"])
    farm.restart()
    last = farm.aside("/v1/feed?after=0", member="dan")["last"]
    valley.stage("the feed has overflowed", lambda: last > FEED_NOTICES, 0)
    valley.expect("A12", "the newest notices are all there", sorted(numbers("dan") + numbers("eve")) == list(range(last - FEED_NOTICES + 1, last + 1)))
    return UNFINISHED


@partial(story, plays=UPGRADES)
def every_node_is_upgraded(valley, sam, ann, bob, cat, farm):
    """It comes while one payment has four votes, another awaits its receipt, a sale is open, a text waits and a member is frozen."""
    pays(valley, ann, "bob", 1000, sale=bob.sell(1000)["number"], note="eggs"), refunds(valley, bob, 1000)
    pays(valley, ann, "eve", 700), writes(valley, ann, "dan", "before"), writes(valley, cat, "ann", "before")
    enacts(valley, sam.amend("freeze", member="dan", frozen=True))
    sale, backup = bob.sell(1100), farm.save_backup()
    cat.pause()
    id, _ = ann.pay("cat", 1200), ann.text("cat", "during")
    valley.stage("the quorum signs", lambda: ann.find("payments", id=id, waiting="receipt"))
    together(lambda relay: relay.pause(), list(valley.relays.values())[4:])
    bob.pay("ann", 1300)
    valley.sleep(900)
    running = [node for node in valley.nodes() if node.process]
    notices = ann.aside("/v1/feed", member="ann")["notices"]
    together(lambda node: node.kill(), running)
    for handset in valley.handsets.values():
        handset.cursors = {}
    earlier, valley.harrow = valley.harrow, valley.latest_harrow
    together(lambda node: node.start(), running)
    # A later version may add fields, which say nothing of an old notice.
    upgraded = ann.aside("/v1/feed", member="ann")["notices"]
    kept = [{field: value for field, value in new.items() if field in old or value} for old, new in zip(notices, upgraded)]
    valley.expect("A12", "the feed outlasts an upgrade", kept, notices)
    for payee, amount in (cat, 1200), (ann, 1300):
        valley.expect("A11", f"the payment of {amount} arrives", valley.wait_for(lambda: payee.find("takings", amount=amount), 6))
    pays(valley, ann, "bob", 1100, sale=sale["number"]), refunds(valley, bob, 1000)
    ends(valley, farm, farm.pay("bob", 100, "dan"), "completed", "refused", "released", member="dan")
    farm.recover(backup)
    completes(valley, "A11", "eve spends a taking from the earlier version's backup", farm, "bob", 700, "eve")

    # Opening a database after a kill changes its bytes, so it is what they hold that is compared. For cat, A1 does that.
    relay = valley.relays["r0"]
    with cat.talking:
        cat.kill(), relay.kill()
        before, valley.harrow = valley.run("audit", "--json", relay.folder, check=False), earlier
        for node in cat, relay:
            process = valley.spawn(node.name, node.COMMAND, node.folder)
            valley.expect("A11", f"the earlier version refuses {node.name}'s folder", valley.wait_for(process.poll, 0.5))
            process.kill(), process.wait()
        valley.harrow = valley.latest_harrow
        valley.expect("A11", "the refused disk's audit", valley.run("audit", "--json", relay.folder, check=False), before)
        cat.start(), relay.start()
