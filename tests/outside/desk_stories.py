"""Stories of a desk that has much to send, or is cut off, or is lost."""

from functools import partial

from stories import UNFINISHED, audits, ends, pays, story
from valley import HOUR, together

FREEZE_S, ADMISSIONS = 300, 100
roomy_story = partial(story, room=ADMISSIONS // 2)


def admits_many(valley, thieves, gap_s=0):
    """The thieves hear nothing from here on, so that it is the witnesses who must stop them."""
    for n, thief in enumerate(thieves):
        thief.tap(), thief.restart()
        pays(valley, thief, "sam", 100 + n)
    slips = {f"newcomer {n}": valley.apply(f"newcomer {n}") for n in range(ADMISSIONS)}
    # By then every radio has its full airtime.
    valley.sleep(1.5 * HOUR - valley.now())
    for n, (name, slip) in enumerate(slips.items()):
        valley.desk.amend("admit", name=name, home=("West", "East")[n % 2], limit=3000, application=slip)
        valley.sleep(gap_s)
    valley.sleep(600)
    for thief in thieves:
        thief.lost_way = "in"


def is_stopped(valley, thief, amount, what):
    thief.lost_way = None
    id = thief.pay("sam", amount)
    valley.wait_for(lambda: thief.find("payments", id=id) and not thief.find("payments", id=id, state="pending"), 1)
    payment = thief.find("payments", id=id)
    valley.expect("W14", f"{thief.name} pays {what}", payment["state"] == "completed" or payment["waiting"] == "receipt", False)


@roomy_story
def freeze_behind_a_hundred_admissions(valley, sam, ann, bob):
    """The freeze must then outlast a power cut at every relay, though the log has yet to reach it."""
    admits_many(valley, [ann, bob])
    sam.amend("freeze", member="ann", frozen=True), sam.amend("freeze", member="bob", frozen=True)
    valley.sleep(FREEZE_S)
    is_stopped(valley, ann, 1000, "five minutes after the freeze")
    together(lambda relay: relay.restart(), valley.relays.values())
    is_stopped(valley, bob, 1100, "after the relays have restarted")
    return UNFINISHED


@roomy_story
def curbs_behind_an_admission_a_minute(valley, sam, ann, bob, cat):
    """Ann is frozen, Bob is frozen, thawed and frozen again, and Cat's limit is raised and then lowered."""
    admits_many(valley, [ann, bob, cat], gap_s=60)
    for thief, act, terms in (ann, "freeze", [True]), (bob, "freeze", [True, False, True]), (cat, "limit", [90_000, 500]):
        for term in terms:
            sam.amend(act, member=thief.name, **{"frozen" if act == "freeze" else "limit": term})
        valley.sleep(FREEZE_S)
        is_stopped(valley, thief, 1000, f"five minutes after {act} {terms}")
    return UNFINISHED


@story
def desk_is_cut_off(valley, sam, ann):
    sam.tap(), sam.restart()
    first = sam.amend("limit", member="dan", limit=9000)
    valley.stage("the desk is at work", lambda: sam.is_in_force(first))
    sam.lost_way = "out"
    freeze = sam.amend("freeze", member="ann", frozen=True)
    valley.expect("W1", "a freeze that never left is called in force", valley.wait_for(lambda: sam.is_in_force(freeze), 1), False)
    pays(valley, ann, "bob", 1000)
    sam.restart()
    sam.lost_way = None
    valley.expect("W1", "it comes into force once the desk is heard", valley.wait_for(lambda: sam.is_in_force(freeze), 6))
    ends(valley, ann, ann.pay("bob", 1100), "completed", "refused", "released")


@story
def desk_comes_back_from_a_backup(valley, sam, ann, spare):
    """It comes back on an ordinary blank handset, which has no steward's key."""
    pays(valley, ann, "bob", 1000)
    audits(valley)
    notices = [f"the bridge is shut on day {n}" for n in range(3)]
    for body in notices:
        sam.amend("notice", body=body)
    sam.restart()
    backup = sam.save_backup()
    sam.kill()
    spare.recover(backup, members=["sam"])
    valley.desk = spare
    audit, overview = spare.insist("GET", "/v1/steward/audit"), str(spare.insist("GET", "/v1/steward"))
    valley.expect("W15", "the audit is back", audit and [audit["in_order"], audit["balances"].get("bob")], [True, 1000])
    valley.expect("W15", "the notices are back", [body for body in notices if body in overview], notices)
    freeze = spare.amend("freeze", member="ann", frozen=True)
    valley.expect("W15", "its freeze comes into force", valley.wait_for(lambda: spare.is_in_force(freeze), 6))
    ends(valley, ann, ann.pay("bob", 1100), "completed", "refused", "released")
