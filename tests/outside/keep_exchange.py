"""Has a release of Harrow play a story, and keeps every node's folder, for the tests of upgrades.

    python3 tests/outside/keep_exchange.py HARROW FORMAT STORY [FIRST_PORT]

The archive also has the air's scenario, any backups, and `shown.json`: what that release answers on those folders.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from stories import (
    MEMBERS,
    PLACES,
    audits,
    closes_the_books,
    enacts,
    ends,
    pays,
    refunds,
    takes,
    writes,
)
from valley import DAY, FIRST_READING_S, HOUR, LISTS, PIN, Valley, together

FORMATS = Path(__file__).parents[2] / "crates/daemon/tests/formats"
SHOWN = (*LISTS, "account", "statement", "notices", "directory", "feed")
SHOWN_AT_DESK = ("steward", "steward/members", "steward/relays")


def keep_backups(valley, *handsets):
    for handset in handsets:
        shutil.copy(handset.save_backup(), handset.folder / "backup.harrow")


def market(valley, sam, ann, bob, cat, farm, spare):
    """A desk and a till in use. It is stopped with a payment at each stage, and with work waiting at the desk."""
    sale = bob.sell(1000, note="eggs")
    pays(valley, ann, "bob", 1000, sale=sale["number"], note="eggs"), refunds(valley, bob, 1000)
    pays(valley, cat, "bob", 1200, sale=bob.sell(1200, note="honey")["number"])
    ends(valley, bob, bob.refund(takes(valley, bob, 1200), amount=200)["id"], "completed")
    pays(valley, ann, "bob", 450, sale=bob.sell(450, note="leeks")["number"])
    pays(valley, farm, "bob", 300, "dan", note="no sale"), pays(valley, ann, "eve", 700)
    ends(valley, ann, ann.pay("bob", 90_000), "refused")
    bob.insist("POST", f"/v1/sales/{bob.sell(999, note='cancelled')['id']}/cancel", {})
    writes(valley, ann, "bob", "Any eggs?"), writes(valley, bob, "ann", "A dozen, très frais"), writes(valley, ann, "dan", "For dan")
    writes(valley, ann, "sam", "For the steward")
    bob.insist("POST", "/v1/texts/move", {"to": "archived", "received": [bob.insist("GET", "/v1/inbox")[0]["number"]]})

    enacts(valley, sam.amend("limit", member="eve", limit=2500))
    enacts(valley, sam.amend("admit", name="fay", home="West", limit=3000, application=valley.apply("fay")))
    enacts(valley, sam.amend("freeze", member="dan", frozen=True))
    sam.amend("notice", body="Market moves to the barn"), sam.amend("notice", body="The bridge is shut", village="East")
    sam.amend("relays"), audits(valley)
    valley.sleep(HOUR)
    bob.sell(1100, note="still open"), bob.sell(650, note="asked by radio", customer="ann")
    valley.sleep(600)

    cat.kill()
    id, _ = ann.pay("cat", 1300), ann.text("cat", "Sent while you were off")
    valley.stage("the quorum signs", lambda: ann.find("payments", id=id, waiting="receipt"))
    relays = list(valley.relays.values())
    together(lambda relay: relay.kill(), relays[4:])
    bob.pay("ann", 1400), bob.pay("sam", 1500), bob.pay("eve", 1600)
    valley.sleep(HOUR)
    together(lambda relay: relay.kill(), relays[:4])
    farm.pay("ann", 170, "eve")
    sam.amend("limit", member="cat", limit=60_000), sam.amend("notice", body="Signed with no relay in reach")
    valley.sleep(120)
    keep_backups(valley, sam, bob, farm)


def closings(valley, sam, ann, bob, cat, farm, spare):
    """The books are closed, and a blank till gets statements. Then they are closed under a date that is a month ahead."""
    pays(valley, ann, "eve", 700)
    together(lambda relay: relay.pause(), valley.relays.values())
    id = ann.pay("bob", 800)
    keep_backups(valley, ann)
    together(lambda relay: relay.resume(), valley.relays.values())
    ends(valley, ann, id, "completed")
    closes_the_books(valley, [ann, bob, cat])
    farm.recover()
    valley.stage("the blank handset has its statements", lambda: farm.is_checked("eve"))
    together(lambda payer: [pays(valley, payer, "sam", 10 * n) for n in range(1, 11)], [ann, bob, cat])
    valley.sleep(HOUR)
    true_shift_s = valley.date_shift_s
    valley.set_date(37 * DAY - 8 * HOUR - valley.now())
    valley.stage("the books are closed again", lambda: valley.audit()["payments"] < 10 or valley.sleep(600), hours=9)
    valley.sleep(HOUR)
    valley.set_date(true_shift_s)
    pays(valley, ann, "bob", 900)


def bypass(valley, sam, ann, bob, cat, farm, spare):
    """Ann's handset is twice told that her key is unused, and splits her witnesses. She moves to a new key, and bypasses that number."""
    def pays_as_if_new(payee, amount):
        ann.disk.unlink(), (ann.folder / "keys-unused").touch()
        ann.start(), ann.pay(payee, amount)
        valley.sleep(1200)
        ann.kill()

    ann.kill()
    relays = list(valley.relays.values())
    together(lambda relay: (relay.kill(), relay.tap(), relay.start()), relays[4:])
    valley.sleep(HOUR / 2)
    for relay in relays[4:]:
        relay.lost_way = "in"
    pays_as_if_new("bob", 300)
    together(lambda relay: relay.kill(), relays[:4])
    for relay in relays[4:]:
        relay.lost_way = None
    pays_as_if_new("cat", 200)
    spare.start_blank()
    slip = json.loads(spare.call("POST", "/v1/recovery/move", {"words": valley.words["ann"]})[1])["slip"]
    spare.kill(), shutil.rmtree(spare.folder)
    together(lambda relay: relay.start(), relays[:4])
    enacts(valley, sam.amend("move", proof=slip))
    ann.recover(charter=sam.insist("GET", "/v1/charter", raw=True))
    pays(valley, ann, "sam", 100)
    valley.stage("the larger sum is held back", lambda: ann.listed("account")["balance"] == -400, hours=1)
    assert valley.audit()["balances"]["ann"] == -100
    audits(valley)


STORIES = {story.__name__: story for story in (market, closings, bypass)}


def shown_by(handset):
    """With no radio, so that nothing moves."""
    handset.modem_port = handset.valley.port + len(handset.valley.nodes())
    handset.start()
    paths = SHOWN + SHOWN_AT_DESK * (handset is handset.valley.desk)
    return {member: {path: handset.insist("GET", f"/v1/{path}", member=member) for path in paths} for member in handset.members}


def keep(valley, archive):
    together(lambda node: node.kill(), [node for node in valley.nodes() if node.process])
    archive.add(valley.root / "air", "air")
    archive.add(valley.root / "nodes", "nodes", filter=lambda it: None if Path(it.name).name in ("address", "token") else it)
    stopped_s = FIRST_READING_S + valley.date_shift_s + valley.now()
    handsets = {it.name: shown_by(it) for it in valley.handsets.values() if it.folder.exists()}
    shown = {"stopped_s": stopped_s, "pin": PIN, "words": valley.words, "audit": valley.audit(), "handsets": handsets}
    (valley.root / "shown.json").write_text(json.dumps(shown, indent=1))
    archive.add(valley.root / "shown.json", "shown.json")


def main(harrow, format, story, port=15000):
    with tempfile.TemporaryDirectory() as scratch:
        valley = Valley(Path(harrow).resolve(), Path(scratch) / "valley", 100, int(port), PLACES, MEMBERS, spares=[("spare", "West")])
        try:
            valley.begin()
            STORIES[story](valley, **valley.handsets)
            with tarfile.open(valley.root / "kept", "w:gz") as archive:
                keep(valley, archive)
        finally:
            valley.close()
        print("wrote", shutil.copy(valley.root / "kept", FORMATS / f"{format}-{story}.tar.gz"))


if __name__ == "__main__":
    main(*sys.argv[1:])
