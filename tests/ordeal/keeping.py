"""Promise 4, and that a node keeps what it has said it has. The functions are as in `money`."""

from collections import defaultdict

LISTED_IN = {"/v1/sales": "/v1/till", "/v1/refunds": "/v1/payments"}


def words(text):
    return text["sender"], text["recipient"], text["body"]


def delivered_means_that_the_recipient_has_stored_it(history):
    for request in history.texts.values():
        home, at = history.homes[request.sent["recipient"]], request.when("delivered")
        looks = history.looks[home, "/v1/inbox"]
        if look := next((look for look in looks if look["began"] > at), None):
            was_lost = history.lost_disk(home, request.began, look["t"])
            inboxes = [old for old in looks if old["is_new"] and old["t"] <= look["t"]] if was_lost else [look]
            if not any(words(text) == words(request.sent) for inbox in inboxes for text in inbox["answer"]):
                yield f"{request} at {at:.0f} s"


def texts_arrive_as_written_once_and_in_order(history):
    written = {words(request.sent): request.began for request in history.texts.values()}
    for look in history.changes("/v1/inbox"):
        last = defaultdict(lambda: float("-inf"))
        for text in map(words, look["answer"]):
            if text not in written or written[text] <= last[text[:2]]:
                yield f"{text} at {look['t']:.0f} s"
            last[text[:2]] = written.get(text, 0)


def in_the_end_every_text_is_delivered(history):
    yield from (str(text) for text in history.at_the_end("/v1/texts") if not text["delivered"])


def facts(path, item):
    """What an item of a list tells that must stay true for as long as the disk lasts."""
    if path == "/v1/payments":
        return {(item["id"], item["payee"], item["amount"], state) for state in {"pending", item["state"]}}
    if path == "/v1/texts":
        return {(item["id"], *words(item), delivered) for delivered in {False, item["delivered"]}}
    if path == "/v1/till":
        return {(item["id"], item["number"], item["amount"], *paid) for paid in {(), (item["customer"], item["seq"]) if item["state"] == "paid" else ()}}
    return {words(item)} if path == "/v1/inbox" else {(item["payer"], item["seq"], item["amount"])}


def what_was_confirmed_stays_on_the_disk(history):
    """A restored disk must hold all that was confirmed before its backup."""
    known, backups = defaultdict(dict), {}
    for row in history.rows:
        node, path, fault = row.get("node"), LISTED_IN.get(row.get("path"), row.get("path")), row.get("fault")
        if fault == "backup":
            backups[node] = dict(known[node])
        elif fault in ("restore", "wipe"):
            known[node] = dict(backups[node]) if fault == "restore" else {}
        elif row.get("status") == 200 and path in ("/v1/payments", "/v1/texts", "/v1/inbox", "/v1/takings", "/v1/till"):
            before = known[node].get(path, set())
            if "sent" in row:
                known[node][path] = before | facts(path, row["answer"])
                continue
            items = row["answer"]
            if path == "/v1/till":
                items = [sale for sale in items["waiting"] + items["paid"] if sale["id"] is not None]
            known[node][path] = set().union(*(facts(path, item) for item in items))
            if lost := before - known[node][path]:
                yield f"{node} at {row['t']:.0f} s has lost {lost}"


def no_node_dies_or_turns_down_a_sound_request(history):
    for row in history.rows:
        is_forgotten_release = row.get("status") == 404 and row["path"].endswith("/release")
        is_doubtful_refund = row.get("status") in (400, 404, 422) and row["path"] == "/v1/refunds" \
            and history.may_repeat_a_refund(row["node"], (row["sent"]["payer"], row["sent"]["seq"]), row["t"])
        if row.get("status") == 422 and row["path"].endswith("/confirm"):
            refunds = [it.sent for it in history.named_by(row) if "refund_of" in it.sent]
            is_doubtful_refund = any(history.may_repeat_a_refund(row["node"], (it["payee"], it["refund_of"]), row["t"]) for it in refunds)
        # An old image can stand down, and then takes no text or sale until its member takes the account back.
        if row.get("status") == 409 and history.losses[row["node"]] and "another handset has" in str(row.get("answer")).lower():
            continue
        if row.get("fault") == "died" or (row.get("status") not in (None, 200, 401) and not is_forgotten_release and not is_doubtful_refund):
            yield str(row)


PROMISES = [
    delivered_means_that_the_recipient_has_stored_it,
    texts_arrive_as_written_once_and_in_order,
    in_the_end_every_text_is_delivered,
    what_was_confirmed_stays_on_the_disk,
    no_node_dies_or_turns_down_a_sound_request,
]
