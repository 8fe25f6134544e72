"""Admits 300 people from a sheet as docs/founding.md says, on real processes, and then gives them all new limits.

    python3 tests/outside/sign_up_day.py HARROW [FIRST_PORT]

It prints when each step ended, in the valley's time, and fails if one of the two sheets takes more than an afternoon.
"""

import json
import sys
import tempfile
from pathlib import Path

from stories import PLACES, pays
from valley import HOUR, Member, Valley

NEWCOMERS, AFTERNOON_HOURS, SPEED = 300, 4, 60
FOUNDERS = [Member("sam", "West", 50_000), Member("ann", "West", 50_000), Member("bob", "East", 50_000)]
# The keeper walks from one roof to the next in this time.
WALK_S = 600


class Afternoon:
    def __init__(self, valley: Valley, title: str) -> None:
        self.valley, self.began = valley, valley.now()
        print(title, flush=True)

    def say(self, step: str) -> None:
        taken_s = self.valley.now() - self.began
        print(f"  {taken_s / 60:4.0f} min  {step}", flush=True)
        assert taken_s < AFTERNOON_HOURS * HOUR, "that is more than an afternoon"

    def enact(self, rows: list[str]) -> bytes:
        """Imports the sheet and carries the charter round the roofs. Returns that charter."""
        valley, desk = self.valley, self.valley.desk
        imported = json.loads(desk.insist("POST", "/v1/steward/import?accept=true", "\n".join(rows).encode(), raw=True))
        assert imported["added"] + imported["updated"] == NEWCOMERS, imported
        charter = desk.insist("GET", "/v1/charter", raw=True)
        self.say("the sheet is signed, and the charter saved")
        for relay in valley.relays.values():
            valley.sleep(WALK_S)
            (relay.folder / "charter.bin").write_bytes(charter)
            relay.restart()
        self.say("each relay has the charter")
        valley.stage("all is in force", self.is_in_force, AFTERNOON_HOURS)
        self.say("the desk shows every change in force")
        return charter

    def is_in_force(self) -> bool:
        self.valley.sleep(30)
        return all(it["in_force"] for it in self.valley.desk.insist("GET", "/v1/steward")["amendments"])


def play(valley: Valley) -> None:
    names = [f"newcomer {number}" for number in range(1, NEWCOMERS + 1)]
    rows = [f"{name},{('West', 'East')[place % 2]},20,{valley.apply(name)}" for place, name in enumerate(names)]
    valley.begin()
    valley.stage("the desk is ready", lambda: valley.desk.insist("GET", "/v1/steward")["ready"])
    valley.sleep(HOUR)
    last, (phone, ann, bob) = names[-1], (valley.handsets[name] for name in ("spare", "ann", "bob"))

    afternoon = Afternoon(valley, f"{NEWCOMERS} admissions")
    charter = afternoon.enact(["name,village,limit,application", *rows])
    phone.recover(first=True, members=[last], charter=charter)
    pays(valley, phone, "sam", 1000)
    afternoon.say("the last newcomer has paid the steward")
    bob.insist("POST", "/v1/household/charter", charter, raw=True)
    pays(valley, phone, "bob", 1000)
    afternoon.say("and a founder who was given the file")
    known = len(ann.insist("GET", "/v1/directory")) - len(FOUNDERS)
    afternoon.say(f"a founder who was not has heard of {known} newcomers")

    afternoon = Afternoon(valley, f"{NEWCOMERS} new limits")
    charter = afternoon.enact(["name,limit", *(f"{name},80" for name in names)])
    phone.insist("POST", "/v1/household/charter", charter, raw=True)
    pays(valley, phone, "bob", 5000)
    afternoon.say("the last newcomer, who was given the file, has paid beyond the old limit")
    valley.stage("the founder has both", lambda: bob.listed("account")["balance"] == 6000)
    print(valley.run("audit", *(relay.folder for relay in valley.relays.values())).splitlines()[-1])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        port = int(sys.argv[2]) if len(sys.argv) > 2 else 24_000
        played = Valley(Path(sys.argv[1]).resolve(), Path(root), SPEED, port, PLACES, FOUNDERS, [("spare", "East")], room=NEWCOMERS // 2)
        try:
            play(played)
        finally:
            played.close()
