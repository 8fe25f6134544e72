"""Checks that the commands and API calls in a release's manual still work after its running exchange is upgraded.

    python3 tests/outside/released_calls.py EARLIER LATEST [FIRST_PORT]

It makes each call under EARLIER, leaves payments and texts pending, upgrades as CHANGELOG.md says, and makes the calls again.
It fails if what was pending does not arrive once, or if a call that worked now fails, lacks a field or has changed a field's type.
"""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from types import NoneType
from typing import Any

from stories import MEMBERS, PLACES, ends, takes
from valley import PIN, Handset, Node, Valley, together

Field = tuple[str, type]

SPEED = 50
MEMBERS_READS = ("payments takings balances account statement statement?today=true statement?since_s=0&search=egg&limit=5 statement.csv "
                 "texts inbox texts?archived=true inbox?archived=true directory recent feed?after=0&wait_s=1 status till till?since_s=0 "
                 "till?since_tick=0 code?amount=100&note=eggs household notices charter backup")
MEMBERS_COMMANDS = ("payments,takings,balance,account,statement,inbox,inbox --archived,sent,sent --archived,"
                    "directory,directory --recent,refresh,notices,code,code 2.50,till,open")


def fields(value: Any, path: str = "") -> Iterator[Field]:
    yield path, type(value)
    if isinstance(value, dict):
        for key, inner in value.items():
            yield from fields(inner, f"{path}.{key}")
    elif isinstance(value, list):
        for inner in value:
            yield from fields(inner, f"{path}[]")


def lost(before: set[Field], after: set[Field]) -> list[str]:
    """The fields that are gone, or have another type. A null stands for any type."""
    paths = {path for path, _ in after}
    return sorted(path for path, kind in before if path not in paths or kind is not NoneType and not {(path, kind), (path, NoneType)} & after)


class Client:
    """Notes the fields in the answer of each call that works, and the error of each that fails."""

    def __init__(self, valley: Valley, turn: int) -> None:
        self.valley, self.turn = valley, turn
        self.worked: dict[str, set[Field]] = {}
        self.failed: dict[str, bytes] = {}

    def note(self, name: str, works: bool, data: bytes) -> Any:
        if not works:
            self.failed[name] = data
            return None
        try:
            answer = json.loads(data)
        except ValueError:
            answer = data
        self.worked.setdefault(name, set()).update(fields(answer))
        return answer

    def call(self, node: Handset, path: str, body: dict[str, Any] | bytes | None = None, **parts: object) -> Any:
        method = "GET" if body is None else "POST"
        with node.talking:
            node.insist("GET", "/v1/account")
            status, data = node.call(method, "/v1/" + path.format(**parts), body, {"Harrow-Session": node.session(node.members[0])})
        return self.note(f"{method} {path}", status == 200, data)

    def run(self, node: Handset, line: str, **parts: object) -> Any:
        words = [word.format(**parts) for word in line.split()]
        environment = os.environ | {"HARROW_HANDSET": str(node.folder), "HARROW_PIN": PIN}
        done = subprocess.run([self.valley.harrow, *words], env=environment, cwd=self.valley.root, check=False,
                              stdin=subprocess.DEVNULL, capture_output=True)
        return self.note(f"harrow {line}", done.returncode == 0, done.stderr + done.stdout if done.returncode else done.stdout)

    def trade(self, ann: Handset, bob: Handset) -> None:
        call, run, ids, amount = self.call, self.run, self.valley.ids, 400 + self.turn
        sale = call(bob, "sales", {"id": next(ids), "amount": amount, "note": "eggs", "customer": "ann"})
        order = {"id": next(ids), "payee": "bob", "amount": amount, "note": "eggs", "sale": sale["number"]}
        call(ann, "payments", order)
        ends(self.valley, ann, order["id"], "completed")
        call(ann, "payments", order)
        call(ann, "payments/{id}/release", b"", id=order["id"])
        call(bob, "sales/{id}", id=sale["id"])
        seq = takes(self.valley, bob, amount)["seq"]
        ends(self.valley, bob, call(bob, "refunds", {"payer": "ann", "seq": seq, "amount": 100})["id"], "completed")
        call(bob, "receipt?payer=ann&seq={seq}", seq=seq)
        call(bob, "sales/{id}/cancel", b"", id=call(bob, "sales", {"id": next(ids), "amount": 1})["id"])

        sale = run(bob, "sell 5.0{turn} --note cheese --json", turn=self.turn)
        run(ann, "pay bob 5.0{turn} --note cheese --sale {sale} --wait --json", turn=self.turn, sale=sale["number"])
        seq = takes(self.valley, bob, 500 + self.turn)["seq"]
        (self.valley.root / f"receipt{self.turn}").write_text(json.dumps(run(bob, "receipt ann {seq} --json", seq=seq)))
        for turn in range(self.turn + 1):
            run(bob, "verify receipt{turn} --charter nodes/bob/charter.bin", turn=turn)
        ends(self.valley, bob, run(bob, "refund ann {seq} --json", seq=seq)["id"], "completed")
        run(bob, "cancel-sale {id} --json", id=run(bob, "sell 1 --customer ann --json")["id"])
        run(ann, "release {id} --json", id=order["id"])
        run(bob, "sell 7 --customer ann --json")

    def write(self, ann: Handset, bob: Handset) -> None:
        call, run = self.call, self.run
        text = run(ann, "text bob hello --json")
        call(bob, "texts", {"id": next(self.valley.ids), "recipient": "ann", "body": "hello to you"})
        self.valley.stage("the text is delivered", lambda: ann.find("texts", id=text["id"], delivered=True))
        run(ann, "archive bob --json")
        self.read(ann)
        run(ann, "archive bob --undo --json")
        call(ann, "texts/move", {"to": "archived", "received": [], "sent": [text["id"]]})
        run(ann, "delete-texts bob --archived --json")

    def read(self, handset: Handset) -> None:
        for path in MEMBERS_READS.split():
            self.call(handset, path)
        for line in MEMBERS_COMMANDS.split(","):
            self.run(handset, line)
            self.run(handset, f"{line} --json")
        self.run(handset, "statement --csv")

    def keep(self, cat: Handset) -> None:
        self.call(cat, "pin", {"pin": PIN, "new_pin": PIN})
        self.call(cat, "household/application", {"household": "cat"})
        for path in "succession", "loss/dismiss", "directory/refresh", "lock":
            self.call(cat, path, b"")
        self.run(cat, "keys steward --json")
        self.run(cat, "backup saved")
        self.run(cat, "backup saved{turn}", turn=self.turn)
        self.call(cat, "backup", (self.valley.root / "saved0").read_bytes())

    def govern(self, sam: Handset) -> None:
        call, run, apply, turn = self.call, self.run, self.valley.apply, self.turn
        self.valley.stage("the desk is ready", lambda: sam.insist("GET", "/v1/steward")["ready"])
        names = [("Gil", "Hana", "Ivo", "Jo"), ("Kit", "Lena", "Max", "Nia")][turn]
        slips = [apply(name) for name in names]
        call(sam, "steward/admit", {"name": names[0], "home": "West", "limit": 100, "application": slips[0]})
        call(sam, "steward/join", {"name": names[1], "household": "dan", "limit": 100, "application": slips[1]})
        run(sam, "steward admit {name} {slip} --home East --limit 50 --json", name=names[2], slip=slips[2])
        run(sam, "steward join {name} {slip} --household dan --limit 50 --json", name=names[3], slip=slips[3])
        call(sam, "steward/limit", {"member": "dan", "limit": 6000 + 2000 * turn})
        run(sam, "steward limit dan {limit} --json", limit=70 + 20 * turn)
        call(sam, "steward/freeze", {"member": "eve", "frozen": True})
        run(sam, "steward freeze eve --undo --json")
        call(sam, "steward/leave", {"member": "eve", "leaving": True})
        run(sam, "steward leave eve --undo --json")
        call(sam, "steward/room", {"home": "West", "count": 2})
        run(sam, "steward room East 2 --json")
        call(sam, "steward/notice", {"body": "Market on Friday"})
        self.valley.stage("all is in force", lambda: all(it["in_force"] for it in sam.insist("GET", "/v1/steward")["amendments"]))
        call(sam, "steward/welcome", {"application": slips[0], "edition": 12 * turn})
        for line in "log", "members", "relays --ask", "audit --journal journal", "charter charter", "relays", "notice Welcome --village East", "proceed":
            run(sam, f"steward {line} --json")
        for path in "", "/members", "/relays", "/audit", "/journal":
            call(sam, f"steward{path}")
        run(sam, "public-keys charter")
        run(sam, "audit --json " + " ".join(f"nodes/{name}" for name in self.valley.relays))

    def use_everything(self) -> None:
        sam, ann, bob, cat = (self.valley.handsets[name] for name in ("sam", "ann", "bob", "cat"))
        self.valley.stage("the balances are checked", lambda: ann.is_checked() and bob.is_checked())
        self.trade(ann, bob)
        self.govern(sam)
        self.write(ann, bob)
        self.read(bob)
        self.keep(cat)


def upgrade(valley: Valley) -> None:
    """One payment has its certificate and awaits the payee, one has four votes, and one is keyed in after the relays' upgrade.
    Each of the first two is for a sale, and a third sale is paid only after the upgrade."""
    ann, bob, cat, farm = (valley.handsets[name] for name in ("ann", "bob", "cat", "farm"))
    relays = list(valley.relays.values())
    sales = [(seller, seller.sell(amount)) for seller, amount in [(cat, 1200), (ann, 1300), (bob, 1500)]]
    numbers = [sale["number"] for _, sale in sales]
    cat.kill()
    payments = [(ann, "ann", ann.pay("cat", 1200, sale=numbers[0]), cat, 1200)]
    texts = [(ann, ann.text("cat", "before"))]
    valley.stage("the quorum signs", lambda: ann.find("payments", amount=1200, waiting="receipt"))
    together(Node.pause, relays[4:])
    payments.append((bob, "bob", bob.pay("ann", 1300, sale=numbers[1]), ann, 1300))
    valley.sleep(300)

    valley.harrow = valley.latest_harrow
    for node in *relays, valley.desk:
        node.restart()
        valley.sleep(120)
    payments.append((farm, "dan", farm.pay("bob", 1400, "dan"), bob, 1400))
    texts.append((ann, ann.text("cat", "during")))
    valley.sleep(600)
    together(Node.restart, [ann, bob, farm])
    cat.start()
    payments.append((ann, "ann", ann.pay("bob", 1500, sale=numbers[2]), bob, 1500))

    for payer, member, id, payee, amount in payments:
        ends(valley, payer, id, "completed", member=member)
        takes(valley, payee, amount)
        assert [it["amount"] for it in payee.listed("takings")].count(amount) == 1
    valley.stage("the sales are paid", lambda: all(seller.insist("GET", f"/v1/sales/{it['id']}")["state"] == "paid" for seller, it in sales))
    valley.stage("the texts are delivered", lambda: all(sender.find("texts", id=id, delivered=True) for sender, id in texts))
    assert [it["body"] for it in cat.insist("GET", "/v1/inbox")] == ["before", "during"]


def play(valley: Valley) -> list[str]:
    before, after = Client(valley, 0), Client(valley, 1)
    valley.begin()
    before.use_everything()
    print(f"{len(before.worked)} calls work before the upgrade. These do not:", *before.failed, sep="\n  ", flush=True)
    upgrade(valley)
    print("What was pending at the upgrade has arrived once.", flush=True)
    after.use_everything()
    broken = [f"{name} fails: {error!r}" for name, error in after.failed.items() if name not in before.failed]
    return broken + [f"{name} lacks {gone}" for name, now in after.worked.items() if (gone := lost(before.worked.get(name, set()), now))]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        earlier, latest = (Path(it).resolve() for it in sys.argv[1:3])
        played = Valley(earlier, Path(root), SPEED, int(sys.argv[3]) if len(sys.argv) > 3 else 24_000, PLACES, MEMBERS, room=10)
        played.latest_harrow = latest
        try:
            sys.exit("\n".join(play(played)) or None)
        finally:
            played.close()
