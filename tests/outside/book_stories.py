"""Stories of the sums that a member is shown: refunds in parts, opening balances, checks and past payments."""

from dataclasses import replace
from functools import partial

from stories import (
    MEMBERS,
    audits,
    closes_the_books,
    ends,
    pays,
    puts_back,
    story,
    takes,
)
from valley import HOUR, together

OPENINGS = {"sam": 30_000, "ann": -49_000, "bob": 15_000, "eve": 4000}
# Each village has its own market, and so its own ward.
TWO_WARDS = [("West", "village", 0, 0), ("East", "village", 14, 0), ("market", "market", 0.5, -0.5), ("fair", "market", 13.5, -0.5),
             *((f"r{n}", "relay", x, (0.4, -0.3)[n % 2]) for n, x in enumerate([-0.6, 0, 0.6, 1.2, 2.4, 4, 6, 8, 10, 11.6, 12.8, 13.4, 14, 14.6]))]


@story
def refunds_in_parts(valley, ann, bob, cat, sam):
    """Bob gives all back in three parts. Cat and Sam give a part, forget a second, and are asked for more than is left."""
    def part(till, taking, amount):
        if refund := till.refund(taking, id=next(valley.ids), amount=amount):
            ends(valley, till, refund["id"], "completed", "released")
        return refund

    for till in bob, cat, sam:
        pays(valley, ann, till.name, 1200, sale=till.sell(1200)["number"])
    taking = takes(valley, bob, 1200)
    first = part(bob, taking, 200)
    bob.restart()
    part(bob, taking, 200)
    valley.expect("S8", "a part that is sent again", bob.refund(taking, id=first["id"], amount=200).get("repeated"))
    valley.expect("S8", "a part of more than is left", part(bob, taking, 801), None)
    receipt = bob.insist("GET", f"/v1/receipt?payer=ann&seq={taking['seq']}")
    valley.expect("S8", "what is refunded and left after two parts", [receipt["refunded"], receipt["refundable"]], [400, 800])
    together(lambda relay: relay.pause(), valley.relays.values())
    answers = [bool(bob.refund(taking, id=next(valley.ids), amount=amount)) for amount in (800, 1)]
    valley.expect("S8", "the rest is taken, and no more while that is pending", answers, [True, False])
    together(lambda relay: relay.resume(), valley.relays.values())
    takes(valley, ann, 800)
    valley.expect("S8", "what ann got back", sorted(it["amount"] for it in ann.listed("takings")), [200, 200, 800])

    for till, save, restore in (cat, cat.copy_disk, partial(puts_back, cat)), (sam, sam.save_backup, sam.recover):
        taking = takes(valley, till, 1200)
        part(till, taking, 300)
        copy = save()
        part(till, taking, 700)
        restore(copy)
        part(till, taking, 600)
        valley.stage(f"{till.name} is checked", till.is_checked)
        part(till, taking, 601)


@partial(story, members=[replace(it, opening=OPENINGS.get(it.name, 0)) for it in MEMBERS])
def opening_balances(valley, ann, bob, cat, farm):
    """Ann begins near her limit, and Eve with savings and no credit. Both lose their handsets, before and after the books close."""
    def outcome(handset, member, amount):
        id = handset.pay("cat", amount, member)
        ends(valley, handset, id, "completed", "refused", "released", member=member)
        return handset.find("payments", member, id=id)["state"]

    valley.expect("M14", "the first audit", {name: it for name, it in valley.audit()["balances"].items() if it}, OPENINGS)
    for handset, member, room in (ann, "ann", 1000), (farm, "eve", 4000):
        valley.expect("M14", f"{member} pays more than there is, and then all", [outcome(handset, member, it) for it in (room + 1, room)], ["refused", "completed"])
        handset.recover()
        valley.expect("M14", f"{member} spends it again on a blank handset", outcome(handset, member, 1), "refused")
    audits(valley)
    closes_the_books(valley, [bob, cat, valley.desk])
    for handset, member in (ann, "ann"), (farm, "eve"):
        handset.recover()
        valley.expect("M14", f"{member} spends it again once the books are closed", outcome(handset, member, 2), "refused")
    audits(valley)


def checks_afresh(valley, handset):
    asked_s = handset.insist("POST", "/v1/account/check", {})["now_s"]
    is_done = valley.wait_for(lambda: (it := handset.listed("account"))["checked"] and it["checked_s"] >= asked_s, 6)
    valley.expect("B6", f"{handset.name}'s check moves checked_s up", is_done)
    return handset.listed("account")["balance"]


@story
def checks_find_what_nobody_told(valley, ann, bob, cat, spare):
    """Bob is off while a payer pays him and dies. Cat is deaf while a guest with her key pays, and she is paid."""
    cat.tap(), cat.restart(), spare.become_guest("cat")
    valley.stage("all are checked", lambda: all(it.is_checked() for it in (ann, bob, cat)))
    bob.kill()
    id = ann.pay("bob", 1100)
    valley.stage("the quorum signs", lambda: ann.find("payments", id=id, waiting="receipt"))
    ann.kill(), bob.start()
    valley.expect("B6", "bob's balance", checks_afresh(valley, bob), 1100)
    cat.lost_way = "in"
    pays(valley, spare, "sam", 1200)
    id = bob.pay("cat", 500)
    valley.stage("the quorum signs", lambda: bob.find("payments", id=id, waiting="receipt") or bob.find("payments", id=id, state="completed"))
    spare.kill(), bob.kill()
    cat.lost_way = None
    valley.expect("B6", "cat's balance", checks_afresh(valley, cat), -700)
    ann.start(), bob.start()


def misses_a_payment_from_another_ward(valley, ann, bob, down_s):
    """Bob is off when Ann pays him. Her handset and her ward then lose power, and he is switched on with his own sound disk."""
    pays(valley, ann, "bob", 100)
    valley.stage("his ward has had the other's totals", bob.is_checked)
    bob.kill()
    id = ann.pay("bob", 1100)
    valley.stage("the quorum signs", lambda: ann.find("payments", id=id, waiting="receipt"))
    away = [ann, *set(valley.witnesses("ann")) - set(valley.witnesses("bob"))]
    valley.stage("three of ann's witnesses are not bob's", lambda: len(away) > 3, 0)
    together(lambda node: node.kill(), away)
    valley.sleep(HOUR)
    bob.start()
    valley.sleep(down_s)
    together(lambda node: node.start(), away[1:])
    valley.expect("B6", "bob's balance", checks_afresh(valley, bob), 1200)
    ann.start()


@partial(story, places=TWO_WARDS)
def payee_restarts_while_the_paying_ward_is_down(valley, ann, bob):
    misses_a_payment_from_another_ward(valley, ann, bob, down_s=HOUR)


@partial(story, places=TWO_WARDS)
def payee_restarts_and_asks_for_a_check_at_once(valley, ann, bob):
    misses_a_payment_from_another_ward(valley, ann, bob, down_s=0)


@story
def recovered_handsets_list_past_payments(valley, ann, bob, cat):
    """Ann's is blank, Bob's has a backup that lacks two payments, and Cat's is an old image."""
    def paid_out(handset):
        return sorted([it["with"], -it["amount"]] for it in handset.insist("GET", "/v1/statement")["lines"] if it["moved"] and it["amount"] < 0)

    payers, made = [ann, bob, cat], [["dan", 700], ["sam", 700], ["sam", 1000]]
    together(lambda payer: pays(valley, payer, *made[0]), payers)
    backup, copy = bob.save_backup(), cat.copy_disk()
    together(lambda payer: [pays(valley, payer, *it) for it in made[1:]], payers)
    ann.recover(), bob.recover(backup), puts_back(cat, copy)
    valley.wait_for(lambda: all(paid_out(it) == made for it in payers) or valley.sleep(120), 6)
    for payer in payers:
        valley.expect("R13", f"{payer.name}'s statement", paid_out(payer), made)
        pays(valley, payer, "sam", 1100), payer.restart()
        valley.expect("R13", f"{payer.name}'s statement after a payment and a restart", paid_out(payer), [*made, ["sam", 1100]])
