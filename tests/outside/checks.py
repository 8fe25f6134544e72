"""One function for each promise that a record can bear on. It yields (whether it held, the case) for each case that it finds.

Promises that only one story asks about are in the record as what was got and what was wanted.
"""

import math
from collections import Counter, defaultdict

from history import History, purchase, words

IDS = [f"{group}{n + 1}" for group, count in dict(M=16, R=17, T=9, S=9, B=8, A=14, W=16, C=8, D=7).items() for n in range(count)]
CHECKS = {}
# A stamp is in units of 8 s, and the relays' date is good to a minute.
STAMP_ERROR_S = 70
# Among the kinds of entry that the verifier finds in a batch.
CLAIM = 5


def promise(id):
    return lambda check: CHECKS.setdefault(id, check)


def judge(history, ids=IDS):
    """For each promise, how many cases there were, and those that broke it."""
    verdicts = {}
    for id in ids:
        cases = list(CHECKS[id](history)) if id in CHECKS else []
        cases += [(row["got"] == row["wanted"], f"{row['what']}: {row['got']}, and not {row['wanted']}") for row in history.rows if row.get("promise") == id]
        verdicts[id] = len(cases), list(dict.fromkeys(case for holds, case in cases if not holds))
    return verdicts


@promise("M1")
def completed_means_that_the_payee_holds_it(history):
    for bought, requests in history.by_purchase.items():
        held = sorted(min(seen.not_before for seen in sightings) for sightings in history.takings.values() if purchase(sightings[0].item) == bought)
        for place, at in enumerate(sorted(it.when("completed") for it in requests if "completed" in it.states)):
            if history.ending or place < len(held):
                yield place < len(held) and held[place] <= at, f"{bought} was completed at {at:.0f} s"


@promise("M2")
def a_taking_has_five_true_signatures(history):
    for (payer, seq), sightings in history.takings.items():
        for taking in {(seen.item["certificate"], purchase(seen.item), *seen.item["signers"]): seen.item for seen in sightings}.values():
            verdict = history.verdicts[taking["certificate"]]
            proved = [(it["seq"], history.names[it["payer"]], history.names[it["target"]], it["sum"]) for it in verdict.get("certified", []) if it["kind"] == 0]
            ward = next(ward for ward in history.directory["wards"] if history.names.index(payer) in ward["members"])
            voters = {ward["seats"][seat] for seat in verdict.get("voters", [])}
            yield (seq, *purchase(taking)) in proved and len(voters & set(taking["signers"])) >= 5, f"{purchase(taking)}: {verdict}"


@promise("M3")
def a_payment_never_reverts(history):
    for request in history.payments.values():
        outcomes = request.states.keys() & {"completed", "refused", "released"}
        yield len(outcomes) <= 1 and not ("certified" in request.states and outcomes - {"completed"}), f"{request} was {request.states}"
    for audit in (row["audit"] for row in history.rows if row.get("final") and history.ending["settled"]):
        for member, true in history.books().items():
            yield audit["balances"].get(member, 0) == true, f"{member}: the last audit has {audit['balances'].get(member)}, the certificates {true}"


@promise("M4")
def a_number_has_one_order(history):
    """A claim takes a round, and uses up no number. So a round has one claim."""
    first = {}
    for order in history.orders:
        slot = order["payer"], order["seq"], order["round"] if order["kind"] == CLAIM else None
        yield first.setdefault(slot, order) == order, f"two orders at the number of {order}"
    for slot, sightings in history.takings.items():
        yield len({purchase(seen.item) for seen in sightings}) == 1, f"two takings at {slot}"


def highest_limit(history, member):
    return max([history.limits[member], *(terms.get("limit", 0) for terms in history.terms[member])])


def best_balance_after(history, slot):
    """Counts as earned all that anyone had even keyed in for the payer by the time that this payment was seen."""
    spent = sum(paid[2] for (payer, seq), paid in history.paid.items() if payer == slot[0] and seq <= slot[1]) - history.openings[slot[0]]
    return sum(paid[2] for paid in history.paid.values() if paid[1] == slot[0] and history.keyed_at(paid) < history.received_at(slot)) - spent


@promise("M5")
def no_balance_passes_its_limit(history):
    for slot in history.paid if history.ending else []:
        yield best_balance_after(history, slot) >= -highest_limit(history, slot[0]), f"{slot} leaves {best_balance_after(history, slot)}"
    for row in history.rows:
        for member, amount in (row.get("audit") or {}).get("balances", {}).items():
            yield amount >= -highest_limit(history, member), f"the audit at {row['t']:.0f} s has {member} at {amount}"


@promise("M6")
def every_audit_sums_to_zero(history):
    for row in history.rows:
        if audit := row.get("audit") or row.get("path") == "/v1/steward/audit" and (row["answer"] or {}).get("finished") and row["answer"]:
            yield not sum(audit["balances"].values()) and not audit["findings"], f"at {row['t']:.0f} s: sum {sum(audit['balances'].values())}, {audit['findings']}"


@promise("M7")
def nothing_completes_without_a_quorum(history):
    """Looks at each payment that was certified, or was keyed in while no five witnesses could be reached."""
    events = sorted((it for it in history.setup["events"] if it["do"] != "move"), key=lambda it: it["t"])
    for bought, requests in history.by_purchase.items():
        began = history.keyed_at(bought)
        seen = min([*(it.when("completed", "certified") for it in requests), *(seen.at for sightings in history.takings.values() for seen in sightings[:1] if purchase(seen.item) == bought)])
        seats = next(ward["seats"] for ward in history.directory["wards"] if history.names.index(bought[0]) in ward["members"])
        up = {seat for seat in seats if not any(start <= began and seen <= end for start, end in history.outages[seat])}
        for cut, heal in zip(events[::2], events[1::2]):
            if cut["t"] <= began and seen <= heal["t"]:
                up = max(up & set(cut["sites"]), up - set(cut["sites"]), key=len)
        if seen < math.inf:
            yield len(up) >= 5, f"{bought} was certified between {began:.0f} and {seen:.0f} s by {up}"


@promise("M8")
def money_moves_once_and_only_if_asked(history):
    for bought, count in Counter(history.paid.values()).items():
        asked = sum(request.when("refused", "released") == math.inf for request in history.by_purchase[bought])
        yield count <= asked, f"{bought} was paid {count} times, for {asked} requests that were neither refused nor released"


def may_repeat_a_refund(history, node, till, slot, at):
    """Whether that taking was keyed in before the till, on a new disk, had its balance checked."""
    lost_at = max((it for it in history.losses[node] if 1 <= it <= at), default=None)
    if lost_at is None:
        return False
    checked = (look["t"] for look in history.looks("/v1/account") if (look["node"], look["member"]) == (node, till) and look["answer"]["checked"])
    return history.keyed_at(history.paid[slot]) < min((it for it in checked if it > lost_at), default=math.inf) + STAMP_ERROR_S


def is_refunded_elsewhere(history: History, node: str, slot: tuple[str, int], at: float) -> bool:
    """Whether another handset with the till's key has given a refund of that taking."""
    rivals = [it for it in history.payments.values() if it.node != node and (it.sent["payee"], it.sent.get("refund_of")) == slot]
    return any(it.began < at and it.when("completed", "certified") < math.inf for it in rivals)


def is_doubtful_refund(history, request, at):
    """The till has lost a disk, or another handset with its key has given that very refund."""
    if request.sent.get("refund_of") is None:
        return False
    slot = request.sent["payee"], request.sent["refund_of"]
    return is_refunded_elsewhere(history, request.node, slot, at) or may_repeat_a_refund(history, request.node, request.sent["payer"], slot, at)


@promise("M9")
def refusals_and_releases_have_their_cause(history):
    for request in history.payments.values():
        (payer, payee, amount), at = request.purchase, request.when("refused", "released")
        terms = [it for it in history.terms[payer] if it["asked"] < at] + [it for it in history.terms[payee] if "leaving" in it]
        if "released" in request.states:
            yield request.is_release_asked, f"{request} was released, and nobody had asked{' (the steward had curbed it)' * bool(terms)}"
        if "refused" not in request.states or any(it.get("frozen") or it.get("leaving") for it in terms):
            continue
        earned = sum(paid[2] for slot, paid in history.paid.items() if paid[1] == payer and history.received_at(slot) < request.began)
        spent = sum(it.purchase[2] for it in history.payments.values()
                    if it is not request and it.purchase[0] == payer and it.began < at and it.when("refused", "released") > request.began)
        room = min([history.limits[payer], *(it["limit"] for it in terms if "limit" in it)]) + history.openings[payer] + earned - spent
        yield room < amount, f"{request} was refused with room for {room}"


@promise("M10")
def in_the_end_every_payment_is_ended_and_received(history):
    for look in history.at_the_end("/v1/payments"):
        yield from ((it["state"] != "pending", f"{purchase(it)} still waits for {it['waiting']}") for it in look["answer"])
    yield from ((slot in history.takings, f"{paid} never reached its payee") for slot, paid in history.paid.items() if history.ending)


@promise("M11")
def an_account_has_seven_fixed_witnesses_nearby(history):
    places = {name: (x, y) for name, _, x, y in history.setup["places"]}
    relays = [name for name, kind, *_ in history.setup["places"] if kind == "relay"]
    for first, last in zip(history.setup["directory"]["wards"], history.directory["wards"]):
        for home in (history.setup["villages"].get(history.names[member]) for member in first["members"]):
            km = {relay: math.dist(places[home], places[relay]) for relay in relays} if home else None
            if km:
                reach = max(6, *sorted(km.values())[:14])
                yield first["seats"] == last["seats"] and len({it for it in first["seats"] if km[it] <= reach}) == 7, f"{home}: {first['seats']}, {last['seats']}"


@promise("R3")
def a_request_in_a_backup_is_not_paid_again(history):
    for bought, count in Counter(history.paid.values()).items():
        requests = history.by_purchase[bought]
        if any(history.lost_disk(it.node, it.began) for it in requests):
            yield count <= len(requests), f"{bought} was keyed in {len(requests)} times and paid {count} times"


@promise("R5")
def a_relay_that_has_forgotten_catches_up(history):
    for row in history.rows:
        if "audit_alone" in row and history.ending["settled"]:
            mine = {history.names[it] for ward in history.directory["wards"] if row["relay"] in ward["seats"] for it in ward["members"]}
            lost_at, held = history.losses[row["relay"]][-1], row["audit_alone"]["payments"]
            wanted = sum(slot[0] in mine and history.received_at(slot) < lost_at for slot in history.paid)
            yield held >= wanted, f"{row['relay']} holds {held} payments, and there were {wanted} when it lost its disk"


@promise("R6")
def a_wrong_clock_stops_nothing(history):
    """That such a handset gets its balance checked, and gives no wrong answer, is up to the other checks."""
    errors = {row["node"]: row["clock_error_s"] for row in history.rows if row.get("fault") == "start"}
    for look in history.at_the_end("/v1/account"):
        if errors[look["node"]] and history.ending["settled"]:
            yield not look["answer"]["pending"], f"{look['node']}, whose clock is {errors[look['node']]} s out"


@promise("R13")
def a_statement_lists_only_true_payments(history):
    """That a recovered handset lists them all is asked by a story."""
    for look in history.at_the_end("/v1/statement") if history.ending and history.ending["settled"] else []:
        listed = Counter((look["member"], it["with"], -it["amount"]) for it in look["answer"]["lines"] if it["moved"] and it["amount"] < 0)
        false = listed - Counter(history.paid.values())
        yield not false, f"{look['node']} lists {list(false)}"


def inboxes(history):
    """Each text that is new to a disk, in order, with the numbers of all that this disk and its forebears had stored before."""
    held, copies = defaultdict(dict), {}
    for row in history.rows:
        if row.get("fault") == "backup":
            copies[row["copy"]] = dict(held[row["node"]])
        elif row.get("fault") == "new disk":
            held[row["node"]] = dict(copies.get(row["copy"], {}))
        elif row.get("is_new") and row["path"].startswith("/v1/inbox"):
            for text in sorted(row["answer"], key=lambda it: it["number"]):
                if held[row["node"]].get(words(text)) != text["number"]:
                    yield row, text, held[row["node"]]
                    held[row["node"]][words(text)] = text["number"]


@promise("T1")
def delivered_means_that_the_recipient_has_stored_it(history):
    for request in history.texts.values():
        sightings, at = history.stored.get(words(request.sent), []), request.when("delivered")
        if at < math.inf and (history.ending or sightings):
            yield any(seen.not_before <= at for seen in sightings), f"{request} was delivered at {at:.0f} s"


@promise("T2")
def a_text_arrives_once(history):
    return ((words(text) not in held, f"{row['node']} stored {text} again") for row, text, held in inboxes(history))


def disks(history, member):
    """For tracing a breach: when that member's handsets had a new disk. A `.copy` was put back by hand, and a `.backup` restored."""
    nodes = {node for node, members in history.holders.items() if member in members}
    losses = (row for row in history.rows if row.get("fault") == "new disk" and row["node"] in nodes and row["t"] >= 1)
    return f"{member}'s disks: " + (", ".join(f"{row['copy'] or 'another'} at {row['t']:.0f} s" for row in losses) or "one")


@promise("T3")
def texts_arrive_in_order(history):
    """A text whose first try got no answer may have been written by any try, so one that was sent between them may come before or after it."""
    first, last = ({words(request.sent): getattr(request, it) for request in history.texts.values()} for it in ("began", "last_began"))
    for row, text, held in inboxes(history):
        ahead = [it[2][:40] for it, number in held.items() if it[:2] == words(text)[:2] and number < text["number"] and first.get(it, 0) > last.get(words(text), 0)]
        yield not ahead, ahead and f"{row['node']} stored {text['body'][:40]!r} after {ahead}, which was written later ({disks(history, text['sender'])})"


def is_rightly_overtaken(history, text, at):
    """It was never stored, and can no longer come in order: its sender wrote from a disk that lacked it, and that text was stored."""
    request = history.texts.get(text["id"])
    if not request or words(text) in history.stored:
        return False
    later = [it for it in history.texts.values() if words(it.sent)[:2] == words(text)[:2] and it.began > request.began]
    later = [it for it in later if text["id"] not in it.earlier_texts and (it.node != request.node or history.lost_disk(it.node, request.began, it.began))]
    return any(seen.not_before <= at for it in later for seen in history.stored.get(words(it.sent), []))


@promise("T4")
def in_the_end_every_text_is_delivered(history):
    """Or is given up, when its arrival would break T3."""
    for look in history.looks("/v1/texts", "/v1/texts?archived=true"):
        for text in (it for it in look["answer"] if it.get("overtaken")):
            holds = is_rightly_overtaken(history, text, look["t"])
            yield holds, holds or f"{text['sender']}'s text {text['id']} to {text['recipient']} is called overtaken, and is not ({disks(history, text['sender'])})"
    for look in history.at_the_end("/v1/texts"):
        yield from ((it["delivered"] or it.get("overtaken"), f"{it['sender']}'s text {it['id']} to {it['recipient']} is not delivered") for it in look["answer"])


@promise("T6")
def only_what_was_written_arrives(history):
    written = {words(request.sent) for request in history.texts.values()}
    return ((text in written or text[2].startswith("Please pay"), f"nobody wrote {text}") for text in history.stored)


def paid_sales(history):
    return [(look, sale) for look in history.looks("/v1/till?since_s=0") for sale in look["answer"]["paid"] if sale["id"] in history.sales]


@promise("S1")
def a_sale_is_paid_only_by_the_payment_that_named_it(history):
    for look, sale in paid_sales(history):
        price = history.sales[sale["id"]].sent["amount"]
        # A line of just the price must bear out the sale alone. Any other needs all the payments that the till lists for it.
        parts = {(it["customer"], it["seq"]): it["amount"] for it in [*(sale.get("payments", []) if sale["amount"] != price else []), sale]}
        is_sound = sum(parts.values()) >= price
        for slot, amount in parts.items():
            bought = slot[0], look["member"], amount
            is_named = any(request.sent.get("sale") == sale["number"] for request in history.by_purchase[bought])
            is_sound &= history.paid.get(slot, bought) == bought and is_named
        yield is_sound, f"{look['node']} showed {sale}"


@promise("S2")
def a_sale_that_was_paid_says_so(history):
    """Unless the till or the payer has lost a disk since, and the link with it."""
    numbers = {row["answer"]["id"]: row["answer"]["number"] for row in history.rows if row.get("path") == "/v1/sales" and row["status"] == 200}
    for look in history.at_the_end("/v1/till?since_s=0"):
        paid = {sale["id"] for sale in look["answer"]["paid"]}
        for id, sale in history.sales.items():
            for request in history.payments.values() if (sale.node, sale.sent["seller"]) == (look["node"], look["member"]) else []:
                is_for_it = (*request.purchase[1:], request.sent.get("sale")) == (look["member"], sale.sent["amount"], numbers.get(id, -1))
                if is_for_it and "completed" in request.states and not any(history.lost_disk(it.node, sale.began) for it in (sale, request)):
                    yield id in paid, f"{sale} is not shown as paid, though {request.purchase} named it and is completed"


@promise("S3")
def the_days_total_counts_each_new_payment_once(history):
    for look in history.looks("/v1/till?since_s=0"):
        till = look["answer"]
        counted = {(it["customer"], it["seq"]): it["amount"] for it in till["paid"] if not it["recovered"]}
        yield (sum(counted.values()), len(counted)) == (till["total"], till["count"]), f"{look['node']} showed a total of {till['total']} for {counted}"
        for sale in till["paid"]:
            slot, bought = (sale["customer"], sale["seq"]), (sale["customer"], look["member"], sale["amount"])
            is_new = history.keyed_at(bought) > look["started"] + STAMP_ERROR_S
            yield not (is_new and sale["recovered"]), f"{look['node']} calls {bought} an earlier payment and leaves it out, though it was keyed in after the till's start"


def refunds_given(history):
    """For each taking that a refund was asked for, the payments that gave one."""
    refunds = defaultdict(list)
    for request in history.payments.values():
        if request.sent.get("refund_of") is not None:
            refunds[request.sent["payee"], request.sent["refund_of"]].append(request.purchase)
    return {slot: [paid for paid in history.paid.values() if paid in asked] for slot, asked in refunds.items()}


@promise("S4")
def a_taking_is_refunded_once(history):
    """Or once for each id, if the requests have ids."""
    asked = [row["sent"] for row in history.rows if row.get("path") == "/v1/refunds"]
    for slot, given in refunds_given(history).items():
        ids = {it.get("id") for it in asked if (it["payer"], it["seq"]) == slot}
        yield len(given) <= len(ids), f"{history.paid.get(slot)} was refunded by {given}"


@promise("S8")
def refunds_add_up_to_no_more_than_the_taking(history):
    """A till that has never lost a disk, and is its member's only one, must also show their sum."""
    given = {slot: sum(paid[2] for paid in refunds) for slot, refunds in refunds_given(history).items()}
    yield from ((total <= history.paid[slot][2], f"{history.paid[slot]} was refunded {total}") for slot, total in given.items())
    for look in history.at_the_end("/v1/till?since_s=0"):
        is_alone = sum(look["member"] in members for members in history.holders.values()) == 1
        for line in look["answer"]["paid"] if history.ending["settled"] and is_alone and not history.lost_disk(look["node"], 1) else []:
            true = given.get((line["customer"], line["seq"]), 0)
            yield line["refunded"] == true, f"{look['node']} shows {line['refunded']} of {line['amount']} as refunded, for {true}"


def balance_cases(history, look, balance, as_of):
    """A checked balance must hold every payment that this device has shown, or that anyone had shown before its start or `as_of`."""
    member, node, sure, unsure = look["member"], look["node"], history.openings[look["member"]], []
    slots = defaultdict(list)
    for slot, paid in history.paid.items():
        slots[paid].append(slot)
    for bought, requests in history.by_purchase.items():
        possible = sum(it.began < look["t"] and it.when("refused", "released") > look["began"] for it in requests)
        for sign in [-1] * (bought[0] == member) + [1] * (bought[1] == member):
            # If a number is certified twice, which is up to M4, the other payment's arrival does not date this one.
            arrivals = [min((seen.at for seen in history.takings.get(slot, []) if purchase(seen.item) == bought), default=math.inf) for slot in slots[bought]]
            if sign < 0:
                shown = sum(it.when("completed", "certified") < (look["began"] if it.node == node else look["started"]) for it in requests)
                # A request that a backup has brought back is shown as pending, beside the balance.
                shown -= sum(it.node == node and history.lost_disk(node, it.began, look["t"]) and look["answer"]["pending"] >= bought[2] for it in requests)
            else:
                shown = sum(at < look["began"] for at in arrivals)
            final = max(sum(it.when("completed", "certified") < as_of for it in requests), sum(at < as_of for at in arrivals))
            if history.ending and history.ending["settled"]:
                # All certificates are known by then. One too many is up to M8.
                possible = min(possible, len(slots[bought])) + max(len(slots[bought]) - len(requests), 0)
            shown = max(shown, final)
            sure, unsure = sure + sign * bought[2] * shown, unsure + [sign * bought[2]] * (possible - shown)
    sums = {sure}
    for amount in unsure:
        sums |= {total + amount for total in sums}
    return balance in sums, f"{node} showed {member} {balance} as checked at {look['t']:.0f} s, where it was {sure} with some of {unsure}"


@promise("B1")
def a_checked_balance_is_true(history):
    seen = set()
    for look in history.looks("/v1/account"):
        key = look["node"], look["member"], look["started"], *(look["answer"][it] for it in ("balance", "pending", "last_notice"))
        if look["answer"]["checked"] and key not in seen:
            seen.add(key)
            yield balance_cases(history, look, look["answer"]["balance"], look["started"])


@promise("B6")
def a_checked_balance_holds_all_that_was_final_by_its_date(history):
    """`checked_s` is by the handset's own clock, so it is its age that counts."""
    seen = set()
    for look in history.looks("/v1/account"):
        account = look["answer"]
        key = look["node"], look["member"], look["started"], account["balance"], account.get("checked_s")
        # The release before had no `checked_s`.
        if account["checked"] and "checked_s" in account and key not in seen:
            seen.add(key)
            as_of = look["began"] - (account["now_s"] - account["checked_s"])
            holds, case = balance_cases(history, look, account["balance"], as_of)
            yield holds, f"{case}, as of {as_of:.0f} s"


@promise("B2")
def at_rest_a_checked_balance_is_the_true_one(history):
    for look in history.at_the_end("/v1/balances"):
        for shown in look["answer"] if history.ending["settled"] else []:
            true = history.books()[shown["member"]]
            yield shown["amount"] in (None, true), f"{look['node']} shows {shown['member']} {shown['amount']} as checked, for {true}"


@promise("B3")
def in_the_end_every_balance_is_checked(history):
    """At some time since its last start. A scrub, which may begin at any time, makes it unchecked again for a while.

    A handset may stand down instead, if another holds the account. It then calls no balance checked.
    """
    for look in history.looks("/v1/account"):
        if look["answer"].get("stood_down"):
            yield not look["answer"]["checked"], f"{look['node']} has stood down, and calls {look['member']} checked"
    checked = {(look["node"], look["member"], look["started"]) for look in history.looks("/v1/account") if look["answer"]["checked"]}
    for look in history.at_the_end("/v1/account"):
        if look["answer"].get("stood_down"):
            others = {node for node, members in history.holders.items() if look["member"] in members} - history.guests
            others -= {it["node"] for it in history.at_the_end("/v1/account") if it["member"] == look["member"] and it["answer"]["stood_down"]}
            yield bool(others), f"{look['node']} has stood down, and no other handset holds {look['member']}"
        elif look["node"] not in history.guests:
            yield (look["node"], look["member"], look["started"]) in checked, f"{look['member']} is not checked"


@promise("B4")
def a_guest_never_vouches(history):
    return ((not look["answer"]["checked"], f"{look['node']} at {look['t']:.0f} s") for look in history.looks("/v1/account") if look["node"] in history.guests)


@promise("B5")
def the_statement_and_the_room_add_up(history):
    for look in history.at_the_end("/v1/statement"):
        account, statement = history.last[look["node"], look["member"], "/v1/account"]["answer"], look["answer"]
        total = sum(line["amount"] for line in statement["lines"] if line["moved"]) + statement["opening"] + statement["unlisted"]
        room = 0 if account["frozen"] or account.get("departure") else max(account["balance"] + account["credit_limit"] - account["pending"], 0)
        if account["checked"] and history.ending["settled"]:
            yield (total, room) == (account["balance"], account["room"]), f"{look['member']}: the statement comes to {total}, beside {account}"
            yield from ((line["moved"] == (line["state"] in ("completed", "unreceipted")), f"{look['member']}: {line}") for line in statement["lines"])


def facts(path, item):
    """What an item of a list tells that must stay true for as long as the disk lasts."""
    if path == "/v1/payments":
        return {(item["id"], *purchase(item), item["note"], state) for state in {"pending", item["state"]}}
    if path == "/v1/texts":
        return {(item["id"], *words(item), state) for state in ("written", "delivered", "overtaken") if item.get(state, state == "written")}
    if path == "/v1/till?since_s=0":
        sums = {(item.get("price") or item["amount"], None), (item["amount"], item["seq"])}
        return {(item["id"], item["number"], *it) for it in sums} if item["id"] else set()
    return {(item["number"], *words(item))} if path == "/v1/inbox" else {(item["seq"], *purchase(item))}


def may_have_lapsed(history, sale, look):
    """An unpaid sale leaves the list when it is cancelled, or after 12 hours by the till's own clock, which may have been set since."""
    if any(row.get("path") == f"/v1/sales/{sale}/cancel" and row["began"] < look["t"] for row in history.rows):
        return True
    starts = [row for row in history.rows if row.get("fault") in ("start", "clock") and row["node"] == look["node"] and row["t"] <= look["t"]]
    return look["t"] > history.sales[sale].began + 12 * 3600 - 60 or len({row["clock_error_s"] for row in starts}) > 1


def losses_of_facts(history):
    """For each list that was read: whether its disk came from a backup, and what it lacks of all that was confirmed."""
    listed_in = {"/v1/sales": "/v1/till?since_s=0", "/v1/refunds": "/v1/payments"}
    known, copies, is_restored, deleted = defaultdict(dict), {}, {}, set()
    for row in history.rows:
        node, path = row.get("node"), listed_in.get(row.get("path"), row.get("path"))
        key = row.get("member"), path
        if row.get("fault") == "backup":
            copies[row["copy"]] = dict(known[node])
        elif row.get("fault") == "new disk":
            known[node] = dict(copies.get(row["copy"], {}))
            is_restored[node] = set(known[node])
        elif path == "/v1/texts/move":
            deleted |= set(row["sent"].get("sent", []) if row["sent"]["to"] == "deleted" else [])
            for name, moved in ("/v1/inbox", row["sent"].get("received", [])), ("/v1/texts", row["sent"].get("sent", [])):
                known[node][key[0], name] = {it for it in known[node].get((key[0], name), ()) if it[0] not in moved}
        elif row.get("status") == 200 and path in ("/v1/payments", "/v1/texts", "/v1/inbox", "/v1/takings", "/v1/till?since_s=0"):
            before = known[node].get(key, set())
            if "sent" in row:
                # The request of a deleted text is still answered, and does not bring it back.
                known[node][key] = before | (set() if row["sent"].get("id") in deleted else facts(path, row["answer"]))
            elif row["is_new"] or before:
                items = row["answer"]["waiting"] + row["answer"]["paid"] if "till" in path else row["answer"]
                known[node][key] = set().union(*(facts(path, item) for item in items))
                lost = {it for it in before - known[node][key] if "till" not in path or it[3] is not None or not may_have_lapsed(history, it[0], row)}
                yield key in is_restored.get(node, ()), (not lost, f"{node}'s {path} at {row['t']:.0f} s has lost {str(lost)[:200]}")
                is_restored.get(node, set()).discard(key)


@promise("R7")
def a_backup_brings_back_what_it_held(history):
    return (case for is_restored, case in losses_of_facts(history) if is_restored)


@promise("A1")
def what_was_confirmed_stays_on_the_disk(history):
    return (case for is_restored, case in losses_of_facts(history) if not is_restored)


@promise("A2")
def a_repeated_request_is_answered_as_the_first(history):
    """That it moves no money and sends no text a second time is up to M8 and T2. A 507 is no answer: it says to ask again."""
    first = {}
    for row in history.rows:
        if row.get("path") in ("/v1/payments", "/v1/texts", "/v1/sales") and "sent" in row and row["status"] not in (None, 0, 507):
            stamp = row["status"], *(row["answer"].get(it) for it in ("keyed_s", "written_s", "number"))
            if (key := (row["path"], row["sent"]["id"])) in first:
                yield first[key] == stamp, f"{row['node']} answered a repeat of {row['sent']} with {row['status']} {row['answer']}"
            first.setdefault(key, stamp)


@promise("A4")
def the_feed_tells_all_that_the_lists_show(history):
    """A look reads the lists and then the feed. What a disk showed at its first look may have come from a backup."""
    untold, told, is_first = defaultdict(set), defaultdict(set), {}
    for row in history.rows:
        key, path = (row.get("node"), row.get("member")), row.get("path")
        if row.get("fault") == "new disk":
            for old in [it for it in is_first if it[0] == row["node"]]:
                del is_first[old]
                untold.pop(old, None), told.pop(old, None)
        elif row.get("is_new") and isinstance(row["answer"], list):
            is_first.setdefault(key, True)
            untold[key] |= {("shown", it["id"], it["state"]) for it in row["answer"] if path == "/v1/payments" and it["state"] not in ("pending", "lapsed")}
            untold[key] |= {("acked", it["id"], None) for it in row["answer"] if path == "/v1/texts" and it["delivered"]}
            untold[key] |= {("received", it["payer"], it["seq"]) for it in row["answer"] if path == "/v1/takings"}
        elif path == "/v1/feed" and row["status"] == 200:
            notices = row["answer"]["notices"]
            told[key] |= {(it["saw"], it.get("id", it.get("payer")), it.get("state", it.get("seq"))) for it in notices}
            told[key] |= untold[key] if is_first.get(key, True) else set()
            is_first[key], numbers = False, [it["number"] for it in notices]
            if len(notices) < 500:
                yield numbers == sorted(set(numbers)) and untold[key] <= told[key], f"{row['node']}'s feed at {row['t']:.0f} s lacks {untold[key] - told[key]}"
                untold[key] = set()


@promise("A5")
def no_node_dies_or_hangs(history):
    for row in history.rows:
        if row.get("fault") == "died" or "status" in row:
            is_excused = row.get("status") == 0 and any(start < row["t"] and row["began"] < end for start, end in history.outages[row["node"]])
            yield is_excused or row.get("fault") != "died" and row["status"] not in (0, 500), str(row)[:300]


def changes_nothing(history, row):
    """The steward asks for the very terms that they last set."""
    asked = row.get("sent") or {}
    term = {"/v1/steward/limit": "limit", "/v1/steward/freeze": "frozen"}.get(row["path"])
    earlier = [it[term] for it in history.terms[asked["member"]] if term in it and it["asked"] < row["began"]] if term else []
    return row["status"] == 422 and bool(earlier) and earlier[-1] == asked[term]


def is_more_than_is_left(history, row):
    """With the till's other refunds of that taking, this one would pass its sum."""
    slot = row["sent"]["payer"], row["sent"]["seq"]
    others = [it for it in history.payments.values() if (it.sent["payee"], it.sent.get("refund_of")) == slot and it.sent["id"] != row["sent"].get("id")]
    given = sum(it.purchase[2] for it in others if min(it.states.values()) <= row["t"] and it.when("refused", "released") > row["began"])
    return "id" in row["sent"] and given + row["sent"]["amount"] > history.paid[slot][2]


@promise("A6")
def no_sound_request_is_turned_down(history):
    """A repeat is up to A2. A 409 or a 507 says to ask again."""
    for row in history.rows:
        if row.get("status") and row["status"] not in (200, 409, 507):
            is_forgotten = row["path"].endswith("/release") and history.lost_disk(row["node"], 1, row["t"])
            if row["path"].endswith("/confirm") and row["status"] == 422:
                is_forgotten = any(is_doubtful_refund(history, it, row["t"]) for it in history.named_by(row))
            if row["path"] == "/v1/refunds":
                slot = row["sent"]["payer"], row["sent"]["seq"]
                is_given = row["status"] == 422 and is_refunded_elsewhere(history, row["node"], slot, row["t"])
                is_forgotten = is_given or may_repeat_a_refund(history, row["node"], row["member"], slot, row["t"])
            is_too_much = row["path"] == "/v1/refunds" and is_more_than_is_left(history, row)
            is_repeat = row["path"] == "/v1/texts" and history.texts[row["sent"]["id"]].began < row["began"]
            yield (is_forgotten or is_repeat or is_too_much or changes_nothing(history, row)) and list(row["answer"]) == ["error"], str(row)[:300]
        elif row.get("status") and "sent" in row:
            yield True, ""


def curbed_payments(history, term):
    """For each request that was keyed in and ended while the steward's last word on that term was in force: that word, and what it paid."""
    for request in history.payments.values():
        log = [it for it in history.terms[request.purchase[0]] if term in it]
        slots = [slot for slot, paid in history.paid.items() if paid == request.purchase]
        ended = min([request.when("completed", "certified", "refused", "released"), *map(history.received_at, slots)])
        last = next((it for it in reversed(log) if it["asked"] < ended), {})
        if ended < math.inf and last.get("in_force", math.inf) < history.keyed_at(request.purchase):
            yield request, last[term], slots


@promise("W1")
def a_freeze_stops_new_payments(history):
    return ((not slots, f"{request} was paid") for request, is_frozen, slots in curbed_payments(history, "frozen") if is_frozen)


@promise("W2")
def a_lower_limit_stops_new_payments(history):
    for request, limit, slots in curbed_payments(history, "limit"):
        yield all(best_balance_after(history, slot) >= -limit for slot in slots), f"{request} went past the limit of {limit}"


@promise("C2")
def a_session_sees_one_member(history):
    owners = {"/v1/payments": "payer", "/v1/takings": "payee", "/v1/texts": "sender", "/v1/inbox": "recipient", "/v1/balances": "member"}
    for look in history.looks(*owners):
        if len(history.holders[look["node"]]) > 1:
            yield all(it[owners[look["path"]]] == look["member"] for it in look["answer"]), f"{look['member']} saw a housemate's {look['path']}"


@promise("D1")
def every_radio_keeps_to_its_duty_cycle(history):
    return ((row["air"]["frames"] and not row["air"]["refused"] and row["air"]["busiest_hour_s"] <= 36.005, str(row["air"])) for row in history.rows if "air" in row)


@promise("D5")
def a_thousand_processes_run(history):
    """The air is one of them, as in `harrow cluster`. What they answered is up to the other checks."""
    if len(history.starts) + 1 >= 1000:
        yield history.ending and not history.troubles, f"{len(history.starts)} nodes were started, and the storm was not played out"


@promise("D2")
def no_frame_is_over_200_bytes(history):
    return ((row["air"]["longest_bytes"] <= 200, str(row["air"])) for row in history.rows if "air" in row)
