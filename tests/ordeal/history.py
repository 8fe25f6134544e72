"""Reads a record into what the clients came to know, and when."""

import json
import math
import subprocess
from collections import defaultdict
from dataclasses import dataclass, field

# A stamp is in units of 8 s, and the relays' date is good to a minute.
STAMP_ERROR_S = 70


@dataclass
class Request:
    node: str
    sent: dict
    began: float
    release_asked: bool = False
    # Each outcome that it was shown with, and when that was first seen.
    outcomes: dict = field(default_factory=dict)

    def when(self, *outcomes):
        return min(self.outcomes.get(outcome, math.inf) for outcome in outcomes)

    @property
    def purchase(self):
        return purchase(self.sent)


def purchase(item):
    return item["payer"], item["payee"], item["amount"]


class History:
    def __init__(self, lines, verifier):
        first, *self.rows = map(json.loads, lines)
        self.setup, self.verifier, last = first["setup"], verifier, {}
        self.limits, self.homes = self.setup["limits"], self.setup["homes"]
        self.names = [member["name"] for member in self.setup["directory"]["members"]]
        self.payments, self.texts, self.takings, self.sales = {}, {}, {}, {}
        # For each handset, when the refund of each taking was first asked of its present disk.
        self.refunds_asked = defaultdict(dict)
        self.looks, self.losses = defaultdict(list), defaultdict(list)
        for row in self.rows:
            if row.get("fault") in ("wipe", "restore"):
                self.losses[row["node"]].append(row["t"])
                self.refunds_asked[row["node"]].clear()
            elif "sent" in row:
                self.read_request(row)
            elif row.get("status") == 200:
                key, row["is_new"] = (row["node"], row["path"]), "answer" in row
                last[key] = row.setdefault("answer", last.get(key))
                self.looks[key].append(row)
                if row["is_new"]:
                    self.read_list(row)
        self.verdicts = verifier({taking["certificate"] for taking, _ in self.takings.values()})
        self.orders = [order for verdict in self.verdicts.values() for order in verdict.get("certified", [])]
        self.paid = {(self.names[order["payer"]], order["seq"]): (self.names[order["payer"]], self.names[order["target"]], order["sum"])
                     for order in self.orders if order["kind"] == 0}

    def named_by(self, row):
        """The payments that a release or a confirmation can mean."""
        return [it for it in self.payments.values() if it.sent["id"] == int(row["path"].split("/")[3])]

    def read_request(self, row):
        if row["path"].endswith("/release"):
            for request in self.named_by(row):
                request.release_asked = True
        if row["path"].endswith(("/release", "/confirm", "/take-back")):
            return
        if row["path"] == "/v1/refunds":
            self.refunds_asked[row["node"]].setdefault((row["sent"]["payer"], row["sent"]["seq"]), row["began"])
            return
        requests = {"/v1/payments": self.payments, "/v1/texts": self.texts, "/v1/sales": self.sales}[row["path"]]
        requests.setdefault(row["sent"]["id"], Request(row["node"], row["sent"], row["began"]))

    def read_list(self, row):
        for item in row["answer"]:
            if row["path"] == "/v1/payments" and item.get("refund_of") is not None:
                self.read_refund(row, item)
            elif row["path"] == "/v1/payments" and item["state"] != "pending" and item["id"] in self.payments:
                self.payments[item["id"]].outcomes.setdefault(item["state"], row["t"])
            elif row["path"] == "/v1/texts" and item["delivered"] and item["id"] in self.texts:
                self.texts[item["id"]].outcomes.setdefault("delivered", row["t"])
            elif row["path"] == "/v1/takings":
                self.takings.setdefault((item["seq"], purchase(item), item["certificate"], *item["signers"]), (item, row["t"]))

    def read_refund(self, row, item):
        """The handset picks a refund's id, and picks the same one on another disk. So its time tells two apart."""
        key, node = (item["id"], item["keyed_s"]), row["node"]
        began = self.refunds_asked[node].get((item["payee"], item["refund_of"]))
        if key not in self.payments and began is not None:
            self.payments[key] = Request(node, item, began)
        if key in self.payments and item["state"] != "pending":
            self.payments[key].outcomes.setdefault(item["state"], row["t"])

    def changes(self, path):
        return [row for row in self.rows if row.get("is_new") and row["path"] == path]

    def at_the_end(self, path):
        return [item for (_, asked), looks in self.looks.items() if asked == path for item in looks[-1]["answer"]]

    def lost_disk(self, node, since, until=math.inf):
        return any(since <= at <= until for at in self.losses[node])

    def may_repeat_a_refund(self, node, slot, at):
        """Whether that taking was keyed in before the till, on a new disk, had its balance checked."""
        if not (losses := [it for it in self.losses[node] if it <= at]):
            return False
        checked = (look["t"] for look in self.looks[node, "/v1/balances"] if look["began"] > losses[-1] and all(it["amount"] is not None for it in look["answer"]))
        keyed = min(request.began for request in self.payments.values() if request.purchase == self.paid[slot])
        return keyed < min(checked, default=math.inf) + STAMP_ERROR_S

    def received(self):
        """When each (payer, seq) was first seen in its payee's takings."""
        first = {}
        for taking, at in self.takings.values():
            first.setdefault((taking["payer"], taking["seq"]), at)
        return first


class Verifier:
    """Asks `harrow-verifier` about certificates, once each."""

    def __init__(self, program, directory):
        self.command, self.verdicts = [program, directory], {}

    def __call__(self, certificates):
        new = sorted(certificates - self.verdicts.keys())
        lines = subprocess.run(self.command, input="".join(f"{line}\n" for line in new), stdout=subprocess.PIPE, text=True, check=True)
        self.verdicts.update(zip(new, map(json.loads, lines.stdout.splitlines()), strict=True))
        return {certificate: self.verdicts[certificate] for certificate in certificates}
