"""Short plays on a valley of seven relays, each aimed at a few promises. The same checks read all their records."""

import inspect
import json
import random
import shutil
import string
from http.client import HTTPConnection

from valley import DAY, HOUR, PIN, Handset, Member, Valley, together

PLACES = [("West", "village", 0, 0), ("East", "village", 2.2, 0.1), ("market", "market", 0.9, -0.6),
          *((f"r{n}", "relay", x, y) for n, (x, y) in enumerate([(0, .6), (-.4, -.5), (.7, 0), (1.3, .5), (1.6, -.4), (2.3, .7), (2.7, -.2)]))]
MEMBERS = [Member("sam", "West", 50_000), Member("ann", "West", 50_000), Member("bob", "East", 50_000), Member("cat", "East", 50_000),
           Member("dan", "West", 5_000, "farm"), Member("eve", "West", 0, "farm")]
# A batch carries a signature of 48 bytes. A question for a summary is shorter than that.
BATCH_BYTES_MIN = 56
CLOCK_BELIEVED_REAL_S = 35
STORIES, UNFINISHED = {}, object()


def story(play, plays=STORIES, places=PLACES, members=MEMBERS, room=1):
    """Its arguments after the first name the handsets that it wants. It is left to come to rest, unless it returns `UNFINISHED`."""

    def staged(make_valley, seed):
        valley = make_valley(places, members, spares=[("spare", "West")], room=room)
        valley.begin()
        handsets = [valley.handsets[name] for name in list(inspect.signature(play).parameters)[1:]]
        if play(valley, *handsets) is not UNFINISHED:
            valley.settle()

    plays[play.__name__] = staged
    return play


def ends(valley, payer, id, *states, member=None):
    valley.stage(f"payment {id} of {payer.name} is {states}", lambda: any(payer.find("payments", member, id=id, state=it) for it in states))


def pays(valley, payer, payee, amount, member=None, **more):
    ends(valley, payer, payer.pay(payee, amount, member, **more), "completed", member=member)


def takes(valley, till, amount):
    valley.stage(f"{till.name} takes {amount}", lambda: till.find("takings", amount=amount))
    return till.find("takings", amount=amount)


def refunds(valley, till, amount):
    if refund := till.refund(takes(valley, till, amount)):
        ends(valley, till, refund["id"], "completed", "released")


def writes(valley, sender, recipient, body):
    id = sender.text(recipient, body)
    valley.stage(f"{body} is delivered", lambda: sender.find("texts", id=id, delivered=True))
    return id


def puts_back(handset, copy, as_image=True):
    handset.lose_disk(copy, as_image)
    handset.start()


@story
def old_copy_whose_long_frames_are_lost(valley, ann):
    pays(valley, ann, "bob", 1000)
    copy = ann.copy_disk()
    pays(valley, ann, "bob", 2000)
    is_bad = [True]
    ann.garble(lambda length: is_bad[0] and length >= BATCH_BYTES_MIN)
    puts_back(ann, copy)
    ann.pay("cat", 500)
    valley.wait_for(ann.is_checked, hours=2)
    is_bad[0] = False


@story
def old_copies_with_no_quorum(valley, ann, bob, cat):
    """The ward is first wholly out of reach, and then has four seats. Cat buys again just what she has forgotten."""
    together(lambda payer: pays(valley, payer, "sam", 1000), [ann, bob, cat])
    copies = ann.copy_disk(), bob.save_backup(), cat.copy_disk()
    together(lambda payer: pays(valley, payer, "sam", 2000), [ann, bob, cat])
    relays = list(valley.relays.values())
    together(lambda relay: relay.pause(), relays)
    puts_back(ann, copies[0])
    bob.recover(copies[1])
    puts_back(cat, copies[2])
    ann.pay("sam", 500), bob.pay("sam", 600), cat.pay("sam", 2000)
    for seats in relays[:4], relays[4:]:
        valley.sleep(HOUR)
        together(lambda relay: relay.resume(), seats)


@story
def outcomes_that_a_backup_brings_back(valley, ann, bob, farm):
    """Each backup holds a line of pending payments: two alike, one that is then cancelled, and one that is then refused."""
    pays(valley, ann, "sam", 100)
    bob.restart()
    together(lambda relay: relay.pause(), valley.relays.values())
    lines = {payer: [payer.pay("sam", amount + n) for amount in (1000, 1000, 2000, 48_500, 3000)] for n, payer in enumerate([ann, bob])}
    copies = ann.copy_disk(), bob.save_backup()
    for payer, ids in lines.items():
        payer.insist("POST", f"/v1/payments/{ids[2]}/release", {})
    together(lambda relay: relay.resume(), valley.relays.values())
    for payer, ids in lines.items():
        ends(valley, payer, ids[-1], "completed")
        pays(valley, farm, payer.name, 2400, "dan"), pays(valley, valley.desk, payer.name, 9000)
    puts_back(ann, copies[0]), bob.recover(copies[1])
    ann.pay("sam", 1000), bob.pay("sam", 1001)


@story
def half_done_payments(valley, ann, bob, cat, sam, spare):
    """Two relays are gone for good, and a third is away while three payers key in payments that get four votes."""
    pays(valley, ann, "sam", 100)
    spare.become_guest("cat")
    relays = list(valley.relays.values())
    relays[0].kill(), relays[6].kill(), relays[3].pause()
    ann.pay("sam", 1100), spare.pay("sam", 1300)
    released = bob.pay("sam", 1200)
    valley.sleep(900)
    bob.insist("POST", f"/v1/payments/{released}/release", {})
    ann.recover()
    spare.lose_disk()
    relays[3].resume()
    for payer, amount in (ann, 2100), (bob, 2200), (cat, 2300):
        id = payer.pay("sam", amount)
        valley.expect("R1", f"{payer.name} can pay again", valley.wait_for(lambda: payer.find("payments", id=id, state="completed"), 6))


@story
def payer_dies_before_the_payee_knows(valley, ann, bob, cat, sam, spare):
    spare.become_guest("cat")
    pays(valley, ann, "sam", 100)
    bob.kill()
    ids = {ann: ann.pay("bob", 1100), spare: spare.pay("bob", 1300)}
    for payer, id in ids.items():
        valley.stage("the quorum signs", lambda: payer.find("payments", id=id, waiting="receipt"))
    ann.recover()
    spare.lose_disk()
    bob.start()
    for amount in 1100, 1300:
        valley.expect("R2", f"bob gets the certificate for {amount}", valley.wait_for(lambda: bob.find("takings", amount=amount), 8))


@story
def payer_dies_and_is_not_recovered(valley, ann, bob):
    """No device with Ann's key is on until Bob has the certificate, so it must come from a witness."""
    pays(valley, ann, "sam", 100)
    bob.kill()
    id = ann.pay("bob", 1100)
    valley.stage("the quorum signs", lambda: ann.find("payments", id=id, waiting="receipt"))
    ann.kill()
    bob.start()
    valley.expect("R2", "bob gets the certificate", valley.wait_for(lambda: bob.find("takings", amount=1100), 8))
    ann.recover()


@story
def old_copy_splits_five_witnesses(valley, ann):
    """Two relays are gone for good. A disk is put back to just before a payment that three of the other five voted for."""
    pays(valley, ann, "sam", 100)
    relays, copy = list(valley.relays.values()), ann.copy_disk()
    three, two = [relays[n] for n in (0, 3, 4)], relays[1:3]
    relays[5].kill(), relays[6].kill()
    together(lambda relay: relay.pause(), two)
    ann.pay("sam", 1100)
    valley.sleep(900)
    together(lambda relay: relay.pause(), three)
    puts_back(ann, copy)
    valley.sleep(120)
    together(lambda relay: relay.resume(), two)
    id = ann.pay("bob", 1200)
    valley.sleep(900)
    together(lambda relay: relay.resume(), three)
    ann.insist("POST", f"/v1/payments/{id}/release", {})
    valley.expect("R4", "with five witnesses in reach, the payment ends", valley.wait_for(lambda: not ann.find("payments", state="pending"), 6))
    relays[5].start(), relays[6].start()


@story
def lost_handset_is_used_again(valley, ann, spare):
    """Its finder confirms a payment on it, while the owner's new handset is out of reach. The owner takes the account back."""
    pays(valley, ann, "bob", 1000)
    ann.kill()
    spare.recover(members=["ann"])
    valley.stage("the new handset is checked", spare.is_checked)
    valley.sleep(2 * HOUR)
    spare.pause()
    ann.start()
    pays(valley, ann, "bob", 2000)
    ann.kill()
    spare.resume()
    valley.stage("the new handset stands down", lambda: spare.insist("GET", "/v1/account")["stood_down"], hours=6)
    spare.insist("POST", "/v1/account/take-back", {})
    valley.sleep(6 * HOUR)


@story
def tills_that_lose_their_disks(valley, ann, bob, cat, sam):
    """Each refunds a taking, loses its disk, is shown the certificate again by a restored payer, and is asked to refund it again."""
    for till, amount in (bob, 1000), (cat, 1100), (sam, 1200):
        till.pause()
        id = ann.pay(till.name, amount)
        valley.stage("the quorum signs", lambda: ann.find("payments", id=id, waiting="receipt"))
    payers_copy = ann.copy_disk()
    for till, amount in (bob, 1000), (cat, 1100), (sam, 1200):
        till.resume()
        takes(valley, till, amount)
    copies = cat.copy_disk(), sam.save_backup()
    for till, amount in (bob, 1000), (cat, 1100), (sam, 1200):
        refunds(valley, till, amount)
    bob.clock_error_s, cat.clock_error_s, sam.clock_error_s = -3 * DAY, 2 * DAY, -99 * DAY
    bob.recover(), puts_back(cat, copies[0]), sam.recover(copies[1])
    puts_back(ann, payers_copy)
    for _ in range(2):
        for till, amount in (bob, 1000), (cat, 1100), (sam, 1200):
            refunds(valley, till, amount)
        bob.restart(0), cat.restart(0), sam.restart(0)


@story
def refund_after_the_valleys_date_is_corrected(valley, ann, bob):
    """The stamp is ahead because the relays' clocks were. Nobody cheats."""
    valley.set_date(8 * HOUR)
    bob.pause()
    id = ann.pay("bob", 1000)
    valley.stage("the quorum signs", lambda: ann.find("payments", id=id, waiting="receipt"))
    payers_copy = ann.copy_disk()
    bob.resume()
    refunds(valley, bob, 1000)
    valley.set_date(0)
    bob.recover()
    valley.stage("the blank till is checked", bob.is_checked)
    puts_back(ann, payers_copy)
    refunds(valley, bob, 1000)


@story
def till_whose_clock_is_ahead(valley, ann, bob, cat, sam):
    """They are restarted with clocks that are ten minutes ahead, two days ahead, and right."""
    pays(valley, ann, "bob", 100)
    bob.restart(600), cat.restart(2 * DAY), sam.restart()
    valley.sleep(200)
    for till, amount in (bob, 1000), (cat, 1100), (sam, 1200):
        pays(valley, ann, till.name, amount, sale=till.sell(amount)["number"])


@story
def till_whose_clock_goes_back(valley, ann, bob, cat, sam):
    """A sale is open when its till restarts: with a flat clock battery, with a clock that was put right, and with no change."""
    cat.restart(HOUR)
    valley.stage("the tills are checked", lambda: bob.is_checked() and cat.is_checked())
    sales = {till: till.sell(amount) for till, amount in [(bob, 1000), (cat, 1100), (sam, 1200)]}
    bob.restart(-99 * DAY), cat.restart(0), sam.restart()
    for till, sale in sales.items():
        pays(valley, ann, till.name, sale["amount"], sale=sale["number"])


def closes_the_books(valley, payers):
    # A ward closes its books only if that drops two dozen certificates.
    together(lambda payer: [pays(valley, payer, "sam", 200 * n) for n in range(1, 11)], payers)
    valley.sleep(HOUR)
    # A week on, and just before the hour of the night at which a ward closes its books.
    valley.set_date(7 * DAY - 8 * HOUR - valley.now())
    valley.sleep(3 * HOUR)
    # An audit counts only the payments that the books have not been closed on.
    valley.stage("the books are closed", lambda: valley.audit()["payments"] < 10 or valley.sleep(600))


@story
def backups_older_than_the_books(valley, ann, bob, cat):
    """Each holds a pending payment that was then paid. Cat's clock was six days ahead when it was keyed in."""
    pays(valley, ann, "sam", 100)
    cat.restart(6 * DAY)
    pays(valley, cat, "sam", 101)
    cat.restart()
    ann.restart()
    together(lambda relay: relay.pause(), valley.relays.values())
    ids = {ann: ann.pay("sam", 3000), cat: cat.pay("sam", 3100)}
    backups = {payer: payer.save_backup() for payer in ids}
    together(lambda relay: relay.resume(), valley.relays.values())
    for payer, id in ids.items():
        ends(valley, payer, id, "completed")
    cat.restart(0)
    closes_the_books(valley, [ann, bob, cat])
    for payer, backup in backups.items():
        payer.recover(backup)
    for payer, id in ids.items():
        ends(valley, payer, id, "completed", "lapsed", "refused", "released")
    for payer, id in ids.items():
        valley.expect("R8", "a request that is older than the books, and that its payee holds", payer.find("payments", id=id)["state"], "completed")


@story
def two_tills_with_one_key(valley, ann, sam, spare):
    """A handset was given up for lost, and is found. It stands down until the stallholder takes the account back."""
    pays(valley, sam, "ann", 1000)
    spare.recover(members=["ann"])
    valley.stage("the new one is checked", spare.is_checked)
    refunds(valley, spare, 1000)
    valley.stage("the old one stands down", lambda: ann.insist("GET", "/v1/account")["stood_down"])
    valley.expect("R27", "a replaced handset calls its balance checked", ann.is_checked(), False)
    spare.kill()
    ann.insist("POST", "/v1/account/take-back", {})
    valley.stage("the old one is checked", ann.is_checked)
    refunds(valley, ann, 1000)


@story
def relays_lose_the_date(valley, ann, bob, cat):
    """All seven lose power and have flat clock batteries. Later their keepers set them."""
    pays(valley, ann, "bob", 100)
    together(lambda relay: relay.restart(-99 * DAY), valley.relays.values())
    for payer, till, amount in (ann, bob, 1000), (bob, cat, 1100):
        pays(valley, payer, till.name, amount, sale=till.sell(amount)["number"])
    writes(valley, ann, "cat", "what day is it?")
    together(lambda relay: relay.restart(0), valley.relays.values())
    pays(valley, ann, "bob", 1200)
    bob.recover()


def has_much_to_say(handset, recipient, texts):
    for n in range(texts):
        handset.text(recipient, "".join(random.Random(n).choices(string.printable, k=900)))


@story
def radios_that_keep_restarting(valley, ann, sam):
    """They have more to say than their airtime allows, and forget what they have sent."""
    valley.sleep(HOUR)
    has_much_to_say(ann, "sam", 60)
    for pause_s, error_s in [(600, 0), (60, HOUR), (10, -HOUR), (300, 0)] * 5:
        valley.sleep(pause_s)
        together(lambda node: node.restart(error_s), [ann, valley.relays["r2"]])
    valley.sleep(HOUR)
    return UNFINISHED


@story
def clock_is_set_while_the_radio_is_busy(valley, ann, sam):
    """Its clock was two hours behind, and is put right while it runs."""
    ann.clock_error_s = -2 * HOUR
    ann.get_own_system_clock()
    valley.sleep(HOUR)
    has_much_to_say(ann, "sam", 80)
    valley.sleep(600)
    ann.step_clock(2 * HOUR)
    valley.sleep(CLOCK_BELIEVED_REAL_S * valley.speed + HOUR)
    return UNFINISHED


@story
def till_whose_clock_is_set_back_while_it_runs(valley, ann, bob):
    """It was an hour ahead. One sale is paid before the clock is put right, and one is opened before that and paid after."""
    bob.clock_error_s = HOUR
    bob.get_own_system_clock()
    valley.stage("the till is checked", bob.is_checked)
    pays(valley, ann, "bob", 1000, sale=bob.sell(1000)["number"])
    sale = bob.sell(1100)
    bob.step_clock(-HOUR)
    valley.sleep(CLOCK_BELIEVED_REAL_S * valley.speed)
    pays(valley, ann, "bob", 1100, sale=sale["number"])


def overtakes(valley: Valley, ann: Handset, bob: Handset, body: str, arrived: int) -> None:
    """Bob is off, and the relays forget the text that waits for him. Ann then writes from a blank handset."""
    ann.recover()
    valley.sleep(HOUR)
    together(lambda relay: relay.restart(), valley.relays.values())
    bob.start()
    writes(valley, ann, "bob", body)
    valley.stage("bob has missed one", lambda: len(bob.insist("GET", "/v1/inbox")) == arrived, 0)


@story
def texts_from_a_blank_handset_and_then_a_backup(valley, ann, bob):
    writes(valley, ann, "bob", "first")
    bob.kill()
    ann.text("bob", "second: meet me at noon")
    backup = ann.save_backup()
    overtakes(valley, ann, bob, "third: not at noon after all", arrived=2)
    ann.recover(backup)


@story
def deleting_texts(valley, ann, bob, cat):
    bob.pause()
    ids = [ann.text("bob", f"text {n}") for n in range(4)]
    copy = ann.copy_disk()
    moved = ann.insist("POST", "/v1/texts/move", {"to": "deleted", "sent": ids})
    valley.expect("T5", "texts that are not yet delivered stay", moved, {"moved": 0, "undelivered": 4})
    bob.resume()
    valley.stage("all are delivered", lambda: ann.find("texts", id=ids[-1], delivered=True) and len(bob.listed("inbox")) == 4)
    numbers = [text["number"] for text in bob.listed("inbox")]
    bob.insist("POST", "/v1/texts/move", {"to": "archived", "received": numbers[:1]})
    bob.insist("POST", "/v1/texts/move", {"to": "deleted", "received": numbers[2:]})
    bob.restart()
    bodies = [notice["body"] for notice in bob.insist("GET", "/v1/feed?after=0")["notices"] if notice["saw"] == "stored"]
    valley.expect("T5", "the feed has no deleted text's body", bodies, ["text 0", "text 1", "", ""])
    puts_back(ann, copy)
    last = writes(valley, ann, "bob", "text 4")
    ann.insist("POST", "/v1/texts/move", {"to": "deleted", "sent": [*ids, last]})
    ann.insist("POST", "/v1/texts", {"id": last, "sender": "ann", "recipient": "bob", "body": "text 4"})
    ann.restart()
    writes(valley, ann, "bob", "text 5")
    bob.recover()
    writes(valley, ann, "bob", "text 6")


@story
def delete_is_repeated_after_a_restore(valley, ann, bob):
    def deletes():
        return bob.insist("POST", "/v1/texts/move", {"to": "deleted", "received": [0, 2]})["moved"]

    for n in range(3):
        writes(valley, ann, "bob", f"text {n}")
    valley.expect("T5", "the first and the last text are deleted", deletes(), 2)
    bob.recover(bob.save_backup())
    writes(valley, ann, "bob", "text 3")
    valley.expect("A2", "what the same request deletes after a restore", deletes(), 0)


@story
def requests_that_are_wrong(valley, ann, bob, farm, spare):
    def status(node, method, path, body=None, member=None, **headers):
        return node.call(method, path, body, {"Harrow-Session": node.session(member), **headers})[0]

    payment = {"id": next(valley.ids), "payer": "dan", "payee": "bob", "amount": 700}
    valley.expect("C1", "no token", status(ann, "GET", "/v1/status", Authorization=None), 401)
    valley.expect("C1", "a relay's token", status(valley.relays["r0"], "GET", "/v1/status", Authorization="Bearer " + "0" * 64), 401)
    valley.expect("C1", "another Host", status(ann, "GET", "/v1/balances", member="ann", Host="example.org"), 403)
    valley.expect("C1", "another Origin", status(ann, "GET", "/v1/balances", member="ann", Origin="http://example.org"), 403)
    for path in "balances", "payments", "takings", "inbox", "texts", "feed", "backup", "till?member=dan", "statement?member=dan":
        valley.expect("C2", f"{path} with no PIN", status(farm, "GET", f"/v1/{path}"), 423)
    valley.expect("C2", "a housemate pays for dan", status(farm, "POST", "/v1/payments", payment, "eve"), 423)
    valley.expect("C2", "a housemate sets dan's PIN", status(farm, "POST", "/v1/pin", {"member": "dan", "new_pin": "1111"}, "eve"), 403)
    valley.expect("C4", "a member freezes another", status(ann, "POST", "/v1/steward/freeze", {"member": "bob", "frozen": True}, "ann"), 403)
    valley.expect("C4", "the desk with no PIN", status(valley.desk, "POST", "/v1/steward/freeze", {"member": "bob", "frozen": True}), 423)
    pays(valley, ann, "dan", 900), writes(valley, ann, "dan", "for dan alone"), pays(valley, ann, "bob", 800)
    valley.expect("C2", "a housemate refunds for dan", status(farm, "POST", "/v1/refunds", {"payer": "ann", "seq": farm.find("takings", "dan")["seq"]}, "eve"), 404)
    ends(valley, farm, farm.pay("bob", 1, "eve"), "refused", member="eve")

    id, text = ann.pay("bob", 300), ann.text("bob", "an id")
    valley.expect("A3", "a payment's id for another sum", status(ann, "POST", "/v1/payments", {"id": id, "payee": "bob", "amount": 301}, "ann"), 422)
    valley.expect("A3", "a text's id for another", status(ann, "POST", "/v1/texts", {"id": text, "recipient": "bob", "body": "x"}, "ann"), 422)
    answer = status(ann, "POST", "/v1/sales", {"id": text, "amount": 302, "customer": "bob"}, "ann")
    valley.expect("A3", "a sale under a text's id: its answer, and then looking it up",
                  [answer, status(ann, "GET", f"/v1/sales/{text}", member="ann")] in ([200, 200], [422, 404]))
    valley.expect("S5", "a refund of more than was paid", status(bob, "POST", "/v1/refunds", {"payer": "ann", "seq": takes(valley, bob, 800)["seq"], "amount": 801}, "bob"), 422)

    receipt = bob.insist("GET", f"/v1/receipt?payer=ann&seq={takes(valley, bob, 800)['seq']}")
    for name, change in ("true", {}), ("raised", {"amount": 8000}), ("redirected", {"payee": "cat"}):
        (valley.root / "receipt").write_text(json.dumps(receipt | change))
        proof = valley.run("verify", valley.root / "receipt", "--charter", bob.folder / "charter.bin", "--json", check=False)
        valley.expect("S6", f"a {name} receipt verifies", bool(proof), not change)

    spare.start_blank()
    spare.call("POST", "/v1/recovery/words", {"words": valley.words["bob"], "new_pin": PIN})
    valley.expect("R7", "another household's backup", spare.call("POST", "/v1/recovery/finish", ann.save_backup().read_bytes())[0], 422)
    valley.expect("R7", "a handset in use is given a backup", ann.call("POST", "/v1/recovery/finish", b"")[0], 404)
    spare.kill()
    with bob.talking:
        guesses = [status(bob, "POST", "/v1/unlock", {"pin": "0000"}) for _ in range(6)]
        bob.restart()
        valley.expect("C3", "six wrong PINs, a restart and one more", [*guesses, status(bob, "POST", "/v1/unlock", {"pin": "0000"})], [403] * 5 + [429] * 2)
        valley.expect("C3", "the words set a new PIN", status(bob, "POST", "/v1/pin", {"words": valley.words["bob"], "new_pin": PIN}), 200)


@story
def phones_and_damage(valley, ann, bob, spare):
    def phone(method, path, body=None, **headers):
        line = HTTPConnection(address)
        line.request(method, path, body and json.dumps(body), {"Content-Type": "application/json", **headers})
        response = line.getresponse()
        return response.status, (response.getheader("Set-Cookie") or "").split(";")[0]

    ann.more_settings = '[handset.wifi]\ninterface = "lo"\naddress = "127.0.0.1:0"\n'
    ann.restart()
    address, code = ann.insist("POST", "/v1/phones/invitation", {})["pair"]["link"].removeprefix("http://").split("/#pair=")
    valley.expect("C5", "the token, on the Wi-Fi", phone("GET", "/v1/status", Authorization=f"Bearer {(ann.folder / 'token').read_text()}")[0], 401)
    valley.expect("C5", "another household's words", phone("POST", "/v1/pair", {"name": "x", "words": valley.words["bob"]})[0], 403)
    cookie = phone("POST", "/v1/pair", {"name": "mine", "code": code})[1]
    valley.expect("C5", "a code that has been used", phone("POST", "/v1/pair", {"name": "x", "code": code})[0], 403)
    valley.expect("C5", "a paired phone, with no PIN", [phone("GET", f"/v1/{it}", Cookie=cookie)[0] for it in ("status", "balances")], [200, 423])
    ann.insist("POST", f"/v1/phones/{ann.insist('GET', '/v1/phones')[0]['number']}/unpair", {})
    valley.expect("C5", "an unpaired phone", phone("GET", "/v1/status", Cookie=cookie)[0], 401)

    pays(valley, bob, "ann", 1000), pays(valley, ann, "bob", 300)
    for node in bob, valley.relays["r3"]:
        with node.talking:
            node.kill()
            node.hear_last_words()
            node.disk.write_bytes(node.disk.read_bytes()[:4096] + b"\x55" * (node.disk.stat().st_size - 4096))
            node.forget(None)
            node.start()
        valley.expect("A7", f"{node.name} sets its damaged database aside", valley.wait_for(lambda: list(node.folder.glob("*damaged*")), 1))
    pays(valley, bob, "ann", 1100)

    for name, change in [("too much power", ("power_dbm = 14", "power_dbm = 20")), ("a fast clock", ("[clock]", "[clock]\nspeed = 2.0"))]:
        shutil.copytree(valley.founded / "relays" / "r0", spare.folder, dirs_exist_ok=True)
        settings = spare.folder / "settings.toml"
        settings.write_text(settings.read_text().replace(*change).replace(":1700", f":{spare.port}"))
        relay = valley.spawn(spare.name, "relay", spare.folder)
        valley.expect("D6", f"a relay with {name} refuses to start", valley.wait_for(relay.poll, 0.2))
        relay.kill()


def enacts(valley, amendment):
    valley.stage(f"{amendment} is in force", lambda: valley.desk.is_in_force(amendment))


def audits(valley):
    desk = valley.desk
    desk.insist("POST", "/v1/steward/audit", {})
    valley.wait_for(lambda: (desk.insist("GET", "/v1/steward/audit") or {}).get("finished"), hours=6)
    audit = desk.insist("GET", "/v1/steward/audit")
    valley.expect("W6", f"the desk's audit finishes in order: {audit}", audit["in_order"])


@story
def steward_curbs(valley, sam, ann, bob, cat):
    """The curbed members' handsets are away when the steward acts, and so pay as if nothing had changed."""
    pays(valley, ann, "sam", 1000), pays(valley, bob, "sam", 4000)
    ann.pause(), bob.pause(), cat.pause()
    enacts(valley, sam.amend("freeze", member="ann", frozen=True))
    enacts(valley, sam.amend("limit", member="bob", limit=2000))
    enacts(valley, sam.amend("limit", member="cat", limit=2000))
    valley.sleep(600)
    ids = {payer: payer.resume() or payer.pay("sam", amount) for payer, amount in [(ann, 100), (bob, 200), (cat, 2001)]}
    for payer, id in ids.items():
        ends(valley, payer, id, "refused", "released", "completed")
    pays(valley, cat, "ann", 2000), writes(valley, ann, "sam", "why am I frozen?"), pays(valley, sam, "bob", 2500)
    pays(valley, bob, "sam", 500)
    ends(valley, bob, bob.pay("sam", 1), "refused", "released", "completed")
    enacts(valley, sam.amend("freeze", member="ann", frozen=False))
    ann.insist("POST", "/v1/directory/refresh", {})
    valley.stage("ann hears of the thaw", lambda: not ann.listed("account")["frozen"])
    pays(valley, ann, "sam", 300)
    audits(valley)


@story
def steward_replaces_relays_and_keys(valley, sam, ann, bob, cat, spare):
    pays(valley, ann, "bob", 1000)
    desks_copy, relays = sam.copy_disk(), list(valley.relays.values())
    relays[0].kill(), relays[1].kill(), relays[2].pause()
    id = bob.pay("cat", 1100)
    valley.sleep(600)
    sam.amend("proceed")
    amendment = relays[0].replace()
    relays[2].resume()
    enacts(valley, amendment)
    valley.expect("W3", "a half-done payment ends after a replacement", valley.wait_for(lambda: bob.find("payments", id=id, state="completed"), 6))
    puts_back(sam, desks_copy)
    second = relays[1].replace()
    valley.expect("W7", "the number of a restored desk's next amendment", second["number"], amendment["number"] + 1)
    enacts(valley, second)
    relays[5].kill(), relays[6].kill()
    id = cat.pay("ann", 1200)
    valley.expect("W3", "both new relays vote", valley.wait_for(lambda: cat.find("payments", id=id, state="completed"), 6))
    relays[5].start(), relays[6].start()

    ann.pause()
    bob.text("ann", "written before the move"), bob.pay("ann", 1250), cat.text("ann", "from one who misses the move")
    valley.sleep(600)
    cat.pause()
    spare.start_blank()
    slip = json.loads(spare.call("POST", "/v1/recovery/move", {"words": valley.words["ann"]})[1])["slip"]
    enacts(valley, sam.amend("move", proof=slip))
    ann.kill(), spare.kill()
    spare.recover(members=["ann"], charter=sam.insist("GET", "/v1/charter", raw=True))
    id = spare.pay("bob", 1400)
    valley.expect("W4", "the new key pays", valley.wait_for(lambda: spare.find("payments", id=id, state="completed"), 6))
    cat.resume()
    valley.wait_for(valley.is_settled, 6)
    ann.start()
    ann.pay("cat", 1300)
    valley.expect("W4", "the old key pays", valley.wait_for(lambda: cat.find("takings", amount=1300), 1), False)
    ann.kill()
    sam.recover()
    audits(valley)


@story
def steward_admits_and_lets_go(valley, sam, ann, bob, cat, spare):
    def has_left(name):
        return next(it["left"] for it in sam.ask("GET", "/v1/steward/members", member="sam", quietly=True) if it["member"] == name)

    enacts(valley, sam.amend("admit", name="fay", home="West", limit=3000, application=valley.apply("fay")))
    spare.recover(members=["fay"], first=True, charter=sam.insist("GET", "/v1/charter", raw=True))
    id = spare.pay("bob", 3000)
    valley.expect("W5", "a newcomer pays", valley.wait_for(lambda: spare.find("payments", id=id, state="completed"), 6))
    ends(valley, spare, spare.pay("bob", 1), "refused")
    sam.amend("leave", member="bob", leaving=True), sam.amend("leave", member="cat", leaving=True)
    valley.expect("W8", "a member at zero leaves", valley.wait_for(lambda: has_left("cat"), 6))
    ends(valley, ann, ann.pay("cat", 100), "refused", "released", "completed")
    valley.expect("W8", "one who has left is paid", bool(ann.find("payments", amount=100, state="completed")), False)
    valley.expect("W8", "a member who is owed money leaves", has_left("bob"), False)
    sam.amend("leave", member="bob", leaving=False)
    audits(valley)
    sam.amend("hand-over", slip=ann.insist("POST", "/v1/succession", {})["slip"])
    valley.expect("W9", "the old desk signs", sam.call("POST", "/v1/steward/limit", {"member": "dan", "limit": 9000}, {"Harrow-Session": sam.session("sam")})[0], 403)
    valley.stage("the new desk opens", lambda: ann.call("GET", "/v1/steward", None, {"Harrow-Session": ann.session("ann")})[0] == 200)
    valley.desk = ann
    amendment = ann.amend("limit", member="dan", limit=9000)
    valley.expect("W9", "the new desk's amendment comes into force", valley.wait_for(lambda: ann.is_in_force(amendment), 6))


@story
def small_promises(valley, ann, bob, sam, farm):
    """Takings that are spent at once, odd payments, a sale that is paid too late, a notice, and audits of too few disks and of a damaged one."""
    pays(valley, ann, "eve", 700)
    id = farm.pay("bob", 700, "eve")
    valley.expect("M12", "one with no credit spends a taking", valley.wait_for(lambda: farm.find("payments", "eve", id=id, state="completed"), 6))
    for payee, amount in ("bob", 0), ("ann", 300):
        id = ann.pay(payee, amount)
        valley.expect("M13", f"ann pays {payee} {amount}", valley.wait_for(lambda: ann.find("payments", id=id, state="completed"), 6))
    sale = bob.sell(900)
    bob.insist("POST", f"/v1/sales/{sale['id']}/cancel", {})
    pays(valley, ann, "bob", 900, sale=sale["number"])
    is_paid = valley.wait_for(lambda: bob.insist("GET", f"/v1/sales/{sale['id']}")["state"] == "paid", 6)
    valley.expect("S7", "a cancelled sale that is then paid says so", is_paid)
    sam.amend("notice", body="the bridge is shut")
    valley.expect("W12", "a notice arrives", valley.wait_for(lambda: "the bridge is shut" in str(ann.insist("GET", "/v1/notices")), 6))
    verdict = valley.run("audit", *(relay.folder for relay in list(valley.relays.values())[:4]), check=False)
    valley.expect("W11", "an audit of four disks says that all is in order", "in order" in verdict, False)
    damaged = shutil.copytree(valley.relays["r6"].folder, valley.root / "damaged")
    (damaged / "node.redb").write_bytes((damaged / "node.redb").read_bytes()[:4096] + b"\x55" * 100_000)
    verdict = valley.run("audit", *(relay.folder for relay in list(valley.relays.values())[:6]), damaged, check=False)
    valley.expect("W11", "an audit names a damaged disk", f"FOUND: {damaged}" in verdict)


@story
def requests_about_one_who_has_left(valley, sam, ann, cat):
    requests = {"/v1/texts": {"id": writes(valley, ann, "cat", "goodbye"), "recipient": "cat", "body": "goodbye"},
                "/v1/payments": {"id": ann.pay("cat", 0), "payee": "cat", "amount": 0}}
    ends(valley, ann, requests["/v1/payments"]["id"], "completed")
    cat.kill()
    unsent = ann.text("cat", "too late")
    sam.amend("leave", member="cat", leaving=True)
    valley.stage("ann hears that cat has left", lambda: "cat" not in ann.aside("/v1/directory", member="ann"))
    for path, body in requests.items():
        valley.expect("A2", f"a repeat of {body} is answered as it stands", bool(ann.aside(path, body, "ann")))
    moved = ann.insist("POST", "/v1/texts/move", {"to": "deleted", "sent": [unsent]})["moved"]
    valley.expect("T5", "an undelivered text is counted as deleted or is listed", moved + sum(it["id"] == unsent for it in ann.insist("GET", "/v1/texts")), 1)
    return UNFINISHED
