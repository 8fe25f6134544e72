"""A small valley of real processes, and a record of all that is said to them and done to them."""

import csv
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time

MEMBERS, GUESTS = 40, 2
# The stallholder's, and then the others' in turn: most can trade all day, and some must earn first.
STALL_LIMIT, LIMITS = 1_000_000, [30_000, 30_000, 4_000, 30_000, 0]
CUT_EVERY_S = 1500
# How far ahead the clock of a replacement handset may be. The first has lost the date, and reads zero.
CLOCK_ERRORS_S = [-1e9, -80_000, -1800, 1800, 80_000]
# In the machine's time. A paused node takes a request and gives no answer.
ANSWER_WAIT_S = 2


class Valley:
    def __init__(self, harrow, root, dice, options):
        self.harrow, self.root, self.speed = harrow, root, options.speed
        self.record, self.recording = open(root / "record.jsonl", "w"), threading.Lock()
        self.draw(dice, options)
        # A rehearsal of no length furnishes every folder. Nothing was signed in it, so the keys are unused.
        # Its own verdict is that no handset had checked its balance, which is of no interest here.
        self.run("cluster", root / "scenario", "--out", root, "--until", 0, "--speed", self.speed, "--port", options.port, check=False)
        # These nodes keep no mark, so none of them can tell an old disk from the latest.
        for settings in root.glob("nodes/*/settings.toml"):
            settings.write_text(re.sub(r"mark_memory = .*\n", "", settings.read_text()))
        self.is_real_start, self.has_wrong_clocks, self.seed = options.real_start, options.wrong_clocks, options.seed
        self.start_unix_s = int(time.time()) + 3
        for place, (guest, member) in enumerate(self.guests.items()):
            self.furnish_guest(guest, member, options.port + options.relays + len(set(self.homes.values())) + place)
        self.nodes = {folder.name: Node(self, folder) for folder in sorted((root / "nodes").iterdir())}
        self.air = self.spawn("air", "air", root / "scenario", "--diary", root / "air", "--start-at", self.start_unix_s,
                              "--speed", self.speed, "--port", options.port)

    def draw(self, dice, options):
        """Only what the air must play is in the scenario: moves, cuts, and the guests' radios."""
        folder = self.root / "scenario"
        self.run("draw", folder, "--seed", options.seed, "--relays", options.relays, "--members", MEMBERS, "--payments", 0,
                 "--texts", 0, "--minutes", options.minutes)
        rows = list(csv.DictReader(open(folder / "members.csv")))
        self.homes = {row["member"]: row["handset"] for row in rows}
        self.limits = {name: LIMITS[place % len(LIMITS)] if place else STALL_LIMIT for place, name in enumerate(self.homes)}
        lines = [f"{name},{self.homes[name]},{limit}\n" for name, limit in self.limits.items()]
        (folder / "members.csv").write_text("member,handset,credit_limit\n" + "".join(lines))
        self.guests = {f"guest{place}": f"m{place + 1}" for place in range(GUESTS)}
        self.directory = json.loads(self.run("public-keys", folder))

        events = [json.loads(line) for line in open(folder / "events.jsonl")]
        events += [{"t": 1, "do": "clone", "member": member, "handset": guest, "spot": "market"} for guest, member in self.guests.items()]
        sites, self.cuts = list(csv.DictReader(open(folder / "sites.csv"))), []
        for at in range(CUT_EVERY_S // 2, options.minutes * 60 - CUT_EVERY_S // 2, CUT_EVERY_S):
            seats = dice.choice(self.directory["wards"])["seats"]
            edge = sorted(float(site["x_km"]) for site in sites if site["site"] in seats)[dice.choice([2, 3])]
            cut = {"from": at, "until": at + dice.randrange(200, 500), "sites": [s["site"] for s in sites if float(s["x_km"]) <= edge]}
            events += [{"t": at, "do": "cut", "sites": cut["sites"]}, {"t": cut["until"], "do": "heal"}]
            self.cuts.append(cut)
        (folder / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in sorted(events, key=lambda e: e["t"])))
        (self.root / "directory.json").write_text(json.dumps(self.directory))

    def furnish_guest(self, guest, member, port):
        home, folder = self.root / "nodes" / self.homes[member], self.root / "nodes" / guest
        folder.mkdir(mode=0o700, exist_ok=True)
        settings = (home / "settings.toml").read_text().replace("guest = false", "guest = true")
        (folder / "settings.toml").write_text(on_modem(settings, port))
        (folder / "keys.toml").write_text(re.search(rf"^{member} = .*\n", (home / "keys.toml").read_text(), re.M)[0])

    def run(self, *arguments, check=True):
        return subprocess.run([self.harrow, *map(str, arguments)], check=check, stdout=subprocess.PIPE, text=True).stdout

    def spawn(self, name, *arguments):
        with open(self.root / "logs" / name, "a") as log:
            # In the ordeal's own process group, a paused node would be sent SIGHUP when the shell that began the ordeal ends.
            return subprocess.Popen([self.harrow, *map(str, arguments)], stdout=log, stderr=log, start_new_session=True)

    def now(self):
        return (time.time() - self.start_unix_s) * self.speed

    def sleep(self, seconds):
        time.sleep(max(seconds, 0) / self.speed)

    def note(self, **row):
        with self.recording:
            print(json.dumps({"t": self.now(), **row}), file=self.record)

    def audit(self, final=False):
        began, relays = self.now(), [node.folder for node in self.nodes.values() if node.is_relay]
        audit = subprocess.run([self.harrow, "audit", "--json", *relays], stdout=subprocess.PIPE, check=False)
        self.note(began=began, audit=json.loads(audit.stdout), final=final)

    def close(self):
        for process in [self.air, *(node.process for node in self.nodes.values() if node.process)]:
            process.kill()
            process.wait()
        self.record.close()


def on_modem(settings, port):
    return re.sub(r'tcp = ".*"', f'tcp = "127.0.0.1:{port}"', settings)


class Node:
    def __init__(self, valley, folder):
        self.valley, self.folder, self.name, self.process = valley, folder, folder.name, None
        self.disk, self.copy, self.copys_anchor = folder / "node.redb", valley.root / "backups" / folder.name, None
        self.settings = re.sub(r"start_unix_s = \d+", f"start_unix_s = {valley.start_unix_s}", (folder / "settings.toml").read_text())
        self.is_relay = "[relay]" in self.settings
        self.start_reading_s = float(re.search(r"start_reading_s = (.*)", self.settings)[1])
        (folder / "settings.toml").write_text(self.settings)
        if not valley.is_real_start and self.name not in valley.guests:
            self.disk.unlink(missing_ok=True)
            for anchor in list(folder.glob("commit-*")):
                anchor.unlink()
            (folder / "keys-unused").touch()
        # Held through each request, so that the record says which disk answered it.
        self.talking = threading.RLock()
        self.last_answers, self.disks_lost, self.cursor, self.sellers = {}, 0, 0, set()

    def ask(self, method, path, body=None):
        """The answer, if it was a 200. One that is the same as the last is recorded without its body."""
        with self.talking:
            try:
                address, token = ((self.folder / name).read_text() for name in ("address", "token"))
            except FileNotFoundError:
                return None
            began, line = self.valley.now(), http.client.HTTPConnection(address, timeout=ANSWER_WAIT_S)
            row = {"began": began, "node": self.name, "path": path.split("?")[0], **({"sent": body} if method == "POST" else {})}
            try:
                headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
                line.request(method, path, body and json.dumps(body), headers)
                response = line.getresponse()
                status, answer = response.status, json.loads(response.read())
            except (OSError, http.client.HTTPException):
                status, answer = None, None
            finally:
                line.close()
            # Another node may have been given the port of one that is down.
            if method == "GET" and status in (None, 401):
                return None
            is_same = method == "GET" and self.last_answers.get(row["path"]) == answer
            self.valley.note(**row, status=status, **({} if is_same else {"answer": answer}))
            if method == "GET":
                self.last_answers[row["path"]] = answer
            return answer if status == 200 else None

    def look(self):
        """Reads all that a handset shows, and returns whether it answered."""
        with self.talking:
            feed = self.ask("GET", f"/v1/feed?after={self.cursor}")
            if feed and feed["notices"]:
                self.cursor = feed["notices"][-1]["number"]
            lists = ("payments", "takings", "texts", "inbox", "balances", *(f"till?since_s=0&member={it}" for it in self.sellers))
            return feed is not None and all(self.ask("GET", f"/v1/{name}") is not None for name in lists)

    def take_back(self):
        """A handset stands down if it is put back to before its own takeover. It is its members' only one, and they still mean its texts."""
        with self.talking:
            if not self.disks_lost or self.name in self.valley.guests:
                return
            for held in (it for it in self.ask("GET", "/v1/texts") or [] if it["held"]):
                self.ask("POST", f"/v1/texts/{held['id']}/confirm")
            for member in (it["member"] for it in self.ask("GET", "/v1/balances") or [] if it["amount"] is None):
                if (self.ask("GET", f"/v1/account?member={member}") or {}).get("stood_down"):
                    self.ask("POST", f"/v1/account/take-back?member={member}")

    def answer_held(self):
        """No payment is a second try at another, so the member confirms each that is held, but for a refund that the till may have made."""
        with self.talking:
            listed = self.last_answers.get("/v1/payments")
            if not isinstance(listed, list) or all(it["waiting"] != "confirmation" for it in listed):
                return
            for held in (it for it in self.ask("GET", "/v1/payments") or [] if it["waiting"] == "confirmation"):
                if not self.ask("POST", f"/v1/payments/{held['id']}/confirm") and held["refund_of"] is not None:
                    self.ask("POST", f"/v1/payments/{held['id']}/release")

    def did(self, fault):
        self.valley.note(node=self.name, fault=fault)

    def start(self):
        self.did("start")
        self.process = self.valley.spawn(self.name, "relay" if self.is_relay else "handset", self.folder)

    def kill(self):
        if self.process.poll() is not None:
            self.valley.note(node=self.name, fault="died", code=self.process.returncode)
        self.process.kill()
        self.process.wait()
        self.did("kill")

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self.did("pause")

    def resume(self):
        self.did("resume")
        self.process.send_signal(signal.SIGCONT)

    def back_up(self):
        with self.talking:
            self.pause()
            shutil.copy(self.disk, self.copy)
            self.copys_anchor = next(self.folder.glob("commit-*"), None)
            self.did("backup")
            self.resume()

    def lose_disk(self, how):
        """Kills it, and does a `wipe` or a `restore`."""
        self.kill()
        with self.talking:
            if not self.is_relay:
                self.hear_last_words()
            if how == "restore":
                shutil.copy(self.copy, self.disk)
                # As in an image of the whole memory card, so that the node cannot notice.
                if self.copys_anchor:
                    next(self.folder.glob("commit-*")).rename(self.copys_anchor)
            else:
                # Going back to a backup from before a blank handset is a documented limit of the texts' order.
                self.disk.unlink()
                self.copy.unlink(missing_ok=True)
            self.disks_lost, self.cursor = self.disks_lost + 1, 0
            if self.valley.has_wrong_clocks and not self.is_relay:
                self.set_clock_wrong()
            self.did(how)

    def set_clock_wrong(self):
        """It draws with dice of its own, so that a seed's requests and faults are the same with wrong clocks as without."""
        error_s = random.Random(f"{self.valley.seed} {self.name} {self.disks_lost}").choice(CLOCK_ERRORS_S)
        reading_s = max(self.start_reading_s + error_s, -self.valley.now())
        self.settings = re.sub(r"start_reading_s = .*", f"start_reading_s = {reading_s}", self.settings)
        (self.folder / "settings.toml").write_text(self.settings)

    def hear_last_words(self):
        """Starts it with no radio and reads it, so that the record lacks nothing that the lost disk held."""
        (self.folder / "settings.toml").write_text(on_modem(self.settings, 1))
        self.start()
        while not self.look() and self.process.poll() is None:
            time.sleep(0.02)
        self.kill()
        (self.folder / "settings.toml").write_text(self.settings)
