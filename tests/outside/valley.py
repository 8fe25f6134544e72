"""A really founded exchange of real processes, and a record of all that is said to them and done to them.

Times are seconds of the valley's time since the air started, unless a name says `real`.
"""

import itertools
import json
import math
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException
from pathlib import Path

import radio

HOUR, DAY = 3600, 86_400
# What a true clock reads at the start: late enough for a clock to be days behind.
FIRST_READING_S = 10 * DAY + 8 * HOUR
LOOK_EVERY_REAL_S, HUNG_AFTER_REAL_S = 0.4, 30
# One Python process can make about so many looks a second.
LOOKS_A_SECOND_MAX = 300
PIN, PAGE_BYTES = "2468", 4096
LISTS = ("payments", "takings", "texts", "inbox", "inbox?archived=true", "texts?archived=true", "till?since_s=0")


@dataclass
class Member:
    name: str
    village: str
    limit: int
    household: str = ""
    opening: int = 0


class NotStaged(Exception):
    """A story could not be brought to the point that it is about."""


class Valley:
    def __init__(self, harrow, root, speed, port, places, members, spares=(), events=(), room=1, has_marks=False):
        """The first member is the steward. `spares` are (name, spot) of more radios, and `events` are for the air."""
        self.harrow, self.root, self.speed, self.start_unix_s = harrow, root, speed, math.inf
        # The air stands for the radios, which an upgrade does not change. Only the latest one answers all that the latest nodes ask.
        self.latest_harrow = harrow
        (root / "logs").mkdir(parents=True)
        (root / "run").mkdir()
        # A node keeps its disk's mark in that folder.
        self.environment = {"HARROW_RUN_DIR": root / "run"} if has_marks else {}
        self.record, self.recording = open(root / "record.jsonl", "w"), threading.Lock()
        self.is_over, self.ids, self.date_shift_s, self.air = threading.Event(), itertools.count(1000), 0, None
        # The ids of the payments that their members have made again on another handset.
        self.made_again = set()
        # By sender and recipient, in order.
        self.texts_written = {}
        self.words, self.founded, self.untaps = {}, root / "plan" / "founded", []
        self.found(places, members, room)
        homes = {member.name: member.household or member.name for member in members}
        spots = {homes[member.name]: member.village for member in members} | dict(spares)
        radio.write_scenario(root / "air", places, spots, events)
        relays = [name for name, kind, *_ in places if kind == "relay"]
        ports = dict(zip([*relays, *spots], itertools.count(port)))
        self.relays = {name: Relay(self, name, ports[name]) for name in relays}
        self.handsets = {name: Handset(self, name, ports[name], [it for it in homes if homes[it] == name]) for name in spots}
        self.home = {member: self.handsets[name] for member, name in homes.items()}
        self.desk, self.port = self.home[members[0].name], port
        self.directory = json.loads(self.run("public-keys", self.founded / "blank-handset" / "charter.bin"))
        self.setup = {"limits": {member.name: member.limit for member in members}, "directory": self.directory,
                      "radios": list(ports), "events": list(events), "places": places,
                      "openings": {member.name: member.opening for member in members if member.opening},
                      "villages": {member.name: member.village for member in members}}

    def found(self, places, members, room):
        plan, rows = self.root / "plan", ["name,village,limit,application,household"]
        plan.mkdir()
        for member in members:
            slip = self.apply(member.name)
            rows.append(f"{member.name},{member.village},{member.limit / 100:.2f},{slip},{member.household}")
        if any(member.opening for member in members):
            rows = [f"{row},{cell}" for row, cell in zip(rows, ["balance", *(f"{member.opening / 100:.2f}" for member in members)])]
        (plan / "members.csv").write_text("\n".join(rows) + "\n")
        (plan / "places.csv").write_text("name,kind,east_km,north_km\n" + "".join(",".join(map(str, it)) + "\n" for it in places))
        (plan / "exchange.toml").write_text(f'name="Test"\ncurrency="H"\nsteward="{members[0].name}"\nroom_per_village={room}\n')
        self.run("found", plan, "--now")

    def apply(self, member):
        application = json.loads(self.run("keys", "apply", "--json"))
        self.words[member] = application["words"]
        return application["slip"]

    def begin(self):
        self.start_unix_s = int(time.time()) + 2
        self.note(setup=self.setup)
        self.air = self.spawn("air", "air", self.root / "air", "--diary", self.root / "air.diary", "--start-at", self.start_unix_s,
                              "--speed", self.speed, "--port", self.port, program=self.latest_harrow)
        for relay in self.relays.values():
            relay.start()
        together(lambda handset: handset.recover(first=True), set(self.home.values()))
        for handset in self.handsets.values():
            threading.Thread(target=handset.watch, daemon=True).start()
        self.sleep(-self.now())

    def nodes(self):
        return [*self.relays.values(), *self.handsets.values()]

    def witnesses(self, member):
        number = [it["name"] for it in self.directory["members"]].index(member)
        return next([self.relays[seat] for seat in ward["seats"]] for ward in self.directory["wards"] if number in ward["members"])

    def run(self, *arguments, check=True):
        errors = None if check else subprocess.DEVNULL
        return subprocess.run([self.harrow, *map(str, arguments)], check=check, stdout=subprocess.PIPE, stderr=errors, text=True).stdout

    def spawn(self, name, *arguments, environment=None, program=None):
        inherited = {key: value for key, value in os.environ.items() if key != "HARROW_RUN_DIR"}
        environment = inherited | self.environment | (environment or {})
        with open(self.root / "logs" / name, "a") as log:
            # Python ignores SIGXFSZ. A node that inherits that gets an error from a write that `set_room` forbids.
            return subprocess.Popen([program or self.harrow, *map(str, arguments)], stdout=log, stderr=log, env=environment, restore_signals=False)

    def now(self):
        return (time.time() - self.start_unix_s) * self.speed

    def sleep(self, seconds):
        self.is_over.wait(max(seconds, 0) / self.speed)

    def wait_for(self, condition, hours):
        deadline = self.now() + hours * HOUR
        while not (holds := condition()) and self.now() < deadline:
            time.sleep(0.1)
        return bool(holds)

    def stage(self, what, condition, hours=6):
        if not self.wait_for(condition, hours):
            raise NotStaged(what)

    def note(self, **row):
        with self.recording:
            if not self.record.closed:
                print(json.dumps({"t": round(self.now(), 3), **row}), file=self.record, flush=True)

    def expect(self, promise, what, got, wanted=True):
        """For what only one story can ask. The checks hold `got` against `wanted`."""
        self.note(promise=promise, what=what, got=got, wanted=wanted)

    def audit(self, **marks):
        began, folders = self.now(), [relay.folder for relay in self.relays.values() if relay.disk.exists()]
        program = self.harrow
        audit = json.loads(self.run("audit", "--json", *folders, check=False) or "null")
        # An upgrade began meanwhile, and a program rightly refuses a database that a later one has written.
        if program != self.harrow:
            return self.audit(**marks)
        self.note(began=began, audit=audit, **marks)
        return audit

    def set_date(self, shift_s):
        """Switches everything off, and on again with every clock so far from where it began."""
        running = [node for node in self.nodes() if node.process]
        together(Node.kill, running)
        if "HARROW_RUN_DIR" in self.environment and shift_s - self.date_shift_s >= HOUR:
            # A node that resumes rightly earns airtime for the outage. The air's clock does not leap, so its hour must pass.
            self.sleep(HOUR)
            shift_s -= HOUR
        self.date_shift_s = shift_s
        together(lambda node: node.start(), running)

    def is_settled(self):
        return all((node.ask("GET", "/v1/status", quietly=True) or {}).get("settled") for node in self.nodes() if node.process)

    def settle(self, hours=12):
        """With every fault mended, waits until all is at rest. Then it takes a last look at everything."""
        healed, calm = self.now(), 0
        while calm < 3 and self.now() < healed + hours * HOUR:
            self.sleep(200)
            calm = calm + 1 if self.is_settled() else 0
        self.note(ending=True, healed=healed, settled=calm == 3)
        for handset in self.handsets.values():
            if handset.process:
                handset.look(fully=True)
                handset.read_statements()
        self.audit(final=True)
        for relay in self.relays.values():
            if relay.disks_lost and relay.process:
                self.note(relay=relay.name, audit_alone=json.loads(self.run("audit", "--json", relay.folder, check=False)))

    def close(self):
        charter = self.desk.process and self.desk.ask("GET", "/v1/charter", member=self.desk.members[0], raw=True)
        self.is_over.set()
        for node in self.nodes():
            if node.process:
                node.kill()
        if self.air:
            self.air.kill()
            self.air.wait()
            self.note(air=radio.summarise(self.root / "air.diary"))
        for untap in self.untaps:
            untap()
        if charter:
            (self.root / "charter.bin").write_bytes(charter)
            self.note(directory=json.loads(self.run("public-keys", self.root / "charter.bin")))
        with self.recording:
            self.record.close()


def together(work, items):
    threads = [threading.Thread(target=work, args=(item,)) for item in items]
    for step in threading.Thread.start, threading.Thread.join:
        for thread in threads:
            step(thread)


class Node:
    def __init__(self, valley, name, port):
        self.valley, self.name, self.port, self.folder = valley, name, port, valley.root / "nodes" / name
        self.disk, self.process, self.clock_error_s, self.copies = self.folder / "node.redb", None, 0, itertools.count()
        # Held through each request, so that the record says which disk answered it.
        self.talking, self.sessions, self.shown, self.disks_lost = threading.RLock(), {}, {}, 0
        self.environment, self.more_settings, self.status, self.unlock_status = None, "", None, 200
        # After `tap`, this may be set to "in" or "out", and all frames are then lost that way.
        self.lost_way = None

    def did(self, fault, **details):
        self.valley.note(node=self.name, fault=fault, **details)

    def start(self, waits=True):
        valley = self.valley
        # A clock that is further behind than the exchange is old has lost the date, and reads zero.
        reading_s = max(FIRST_READING_S + valley.date_shift_s + self.clock_error_s, -valley.now())
        (self.folder / "settings.toml").write_text(radio.SETTINGS.format(valley.start_unix_s, float(reading_s), float(valley.speed)) + self.part() + self.more_settings)
        (self.folder / "address").unlink(missing_ok=True)
        self.did("start", clock_error_s=self.clock_error_s)
        self.sessions, self.process = {}, valley.spawn(self.name, self.COMMAND, self.folder, environment=self.environment)
        while waits and self.process.poll() is None and not (self.folder / "address").exists():
            time.sleep(0.01)

    def kill(self):
        process, self.process = self.process, None
        if process.poll() is not None:
            self.did("died", code=process.returncode)
        process.kill()
        process.wait()
        self.did("kill")

    def restart(self, clock_error_s=None):
        self.kill()
        self.clock_error_s = self.clock_error_s if clock_error_s is None else clock_error_s
        self.start()

    def crash_in(self, real_s, path, body, headers=()):
        """Posts a request, and restarts the node so long after, whatever it is doing. Returns the request's status."""
        process, timer = self.process, threading.Timer(real_s, self.restart)
        timer.start()
        status, _ = self.call("POST", path, body, headers)
        # On a busy machine the request may reach the next process, which knows no session. Then the first gave no answer.
        status = None if status == 423 and self.process is not process else status
        timer.join()
        return status

    def get_own_system_clock(self):
        """Restarts it with a system clock that `step_clock` can set."""
        library, step = self.valley.root / "step_clock.so", self.valley.root / f"{self.name}.step"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library.with_suffix(".new"), Path(__file__).with_name("step_clock.c"), "-ldl"], check=True)
        library.with_suffix(".new").rename(library)
        step.write_bytes(bytes(8))
        self.environment = {"LD_PRELOAD": library, "CLOCK_STEP": step}
        self.restart()

    def step_clock(self, to_s):
        """Sets the system clock of the running node, so that it is this far ahead."""
        with open(self.environment["CLOCK_STEP"], "r+b") as step:
            step.write(round(to_s / self.valley.speed).to_bytes(8, sys.byteorder, signed=True))
        self.did("clock", clock_error_s=to_s)

    def set_room(self, size=resource.RLIM_INFINITY):
        """Stands in for a full disk: the running node can write no file beyond this size."""
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))
        self.did("room", size=size)

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self.did("pause")

    def resume(self):
        self.did("resume")
        self.process.send_signal(signal.SIGCONT)

    def copy_disk(self):
        copy = self.valley.root / f"{self.name}.{next(self.copies)}.copy"
        with self.talking:
            self.ask("GET", "/v1/status", quietly=True)
            self.pause()
            shutil.copy(self.disk, copy)
            for anchor in self.folder.glob("commit-*"):
                # A link keeps the file's time of birth, as an image of the whole memory card does.
                os.link(anchor, f"{copy}.{anchor.name}")
            self.did("backup", copy=copy.name)
            self.resume()
        return copy

    def lose_disk(self, copy=None, as_image=True):
        """Kills it, and empties its database or puts an old copy there. It is not told, and cannot notice an image."""
        with self.talking:
            self.kill()
            self.hear_last_words()
            shutil.copy(copy, self.disk) if copy else self.disk.unlink()
            if copy and as_image:
                for anchor in list(self.folder.glob("commit-*")):
                    anchor.unlink()
                for anchor in copy.parent.glob(f"{copy.name}.commit-*"):
                    os.link(anchor, self.folder / anchor.suffix[1:])
            self.forget(copy)

    def forget(self, copy):
        self.shown, self.disks_lost = {}, self.disks_lost + 1
        self.did("new disk", copy=copy and copy.name)

    def hear_last_words(self):
        pass

    def call(self, method, path, body=None, headers=()):
        """One request, unrecorded. Returns its status and bytes. The status is None if no answer came, and 0 if it hung."""
        try:
            address, token = ((self.folder / name).read_text() for name in ("address", "token"))
        except FileNotFoundError:
            return None, b""
        line = HTTPConnection(address, timeout=HUNG_AFTER_REAL_S)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", **dict(headers)}
        try:
            line.request(method, path, json.dumps(body) if isinstance(body, dict) else body, {k: v for k, v in headers.items() if v})
            response = line.getresponse()
            return response.status, response.read()
        except socket.timeout:
            return 0, b""
        except (OSError, HTTPException):
            return None, b""
        finally:
            line.close()

    def ask(self, method, path, body=None, member=None, raw=False, quietly=False):
        """The answer, if it was a 200. One that is the same as the last is recorded without its body."""
        with self.talking:
            process, began = self.process, self.valley.now()
            if not process:
                return None
            status, data = self.call(method, path, body, {"Harrow-Session": self.session(member)})
            if status == 423 and self.sessions.pop(member, None):
                status, data = self.call(method, path, body, {"Harrow-Session": self.session(member)})
            if status == 423 and member and member not in self.sessions and self.unlock_status in (None, 0):
                # It was sent with no session, since the request to unlock got no answer. That is what is recorded.
                status, data = self.unlock_status, b""
            # The port of a node that has just been killed may have been given to another.
            status = None if status in (401, 423) and self.process is not process else status
            answer = data if raw and status == 200 else json.loads(data) if status and data else None
            key = member, path.split("?after=")[0]
            is_same = method == "GET" and self.shown.get(key) == answer
            if method == "GET" and status == 200:
                self.shown[key] = answer
            if not (status in (None, 200) and (quietly or raw)) and (status is not None or method == "POST"):
                row = {"began": round(began, 3), "node": self.name, "member": member, "path": key[1], "status": status}
                self.valley.note(**row, **({"sent": body} if method == "POST" else {}), **({} if is_same else {"answer": answer}))
            self.status = status
            return answer if status == 200 else None

    def aside(self, path, body=None, member=None):
        """The answer, if it was a 200, to a request that the record's checks would misread, such as an impostor's."""
        with self.talking:
            status, data = self.call("GET" if body is None else "POST", path, body, {"Harrow-Session": self.session(member)})
            return json.loads(data) if status == 200 else None

    def session(self, member):
        if member and not self.is_guest and member not in self.sessions:
            self.unlock_status, data = self.call("POST", "/v1/unlock", {"member": member, "pin": PIN})
            if self.unlock_status == 200:
                self.sessions[member] = json.loads(data)["session"]
        return self.sessions.get(member)


class Relay(Node):
    COMMAND = "relay"

    def __init__(self, valley, name, port):
        super().__init__(valley, name, port)
        shutil.copytree(valley.founded / "relays" / name, self.folder)
        self.listening_port = port

    def part(self):
        return f'[relay]\nlisten = "127.0.0.1:{self.listening_port}"\ntx_delay_ms = 10\nfault_tests = true\n'

    def tap(self):
        """It takes a port beyond those of the valley's radios."""
        self.listening_port = self.port + len(self.valley.nodes())
        self.valley.untaps.append(radio.tap_forwarder(self.port, self.listening_port, lambda: self.lost_way))

    def replace(self):
        """The steward puts a relay with a new key and an empty disk in the place of this one, which is gone."""
        shutil.rmtree(self.folder)
        self.folder.mkdir()
        (self.folder / "settings.toml").write_text(radio.SETTINGS.format(0, 0.0, 1.0) + self.part())
        card = json.loads(self.valley.run("keys", "relay", "--json", self.folder, self.name))["slip"]
        amendment = self.valley.desk.amend("replace", relay=self.name, card=card)
        (self.folder / "charter.bin").write_bytes(self.valley.desk.insist("GET", "/v1/charter", raw=True))
        self.forget(None)
        self.start()
        return amendment


class Handset(Node):
    COMMAND = "handset"

    def __init__(self, valley, name, port, members):
        super().__init__(valley, name, port)
        self.members, self.is_guest, self.modem_port, self.cursors, self.looks = members, False, port, {}, 0

    def part(self):
        return (f'[handset]\nmodem.tcp = "127.0.0.1:{self.modem_port}"\nmodem_preamble_symbols = [8, 8, 8, 8]\n'
                f'forwards = true\nguest = {str(self.is_guest).lower()}\n')

    def garble(self, is_lost):
        """From its next start, the frames that it sends are lost if `is_lost(length)`."""
        self.modem_port = radio.garbler(self.port, is_lost)

    def tap(self):
        self.modem_port = radio.tap_modem(self.port, lambda: self.lost_way)

    def record_frames(self, tape):
        """From its next start, each frame that it sends or hears is added to `tape`."""
        self.modem_port = radio.recorder(self.port, tape)

    def start_blank(self):
        with self.talking:
            if self.process:
                self.kill()
                self.hear_last_words()
            shutil.rmtree(self.folder, ignore_errors=True)
            shutil.copytree(self.valley.founded / ("steward-handset" if self is self.valley.desk else "blank-handset"), self.folder)
            self.start()

    def recover(self, backup=None, first=False, members=None, charter=None, leavers=(), crashes=()):
        """A blank handset takes this one's place. The household types its words, and perhaps gives a backup.

        For each of `crashes` it is killed so many real seconds into the last step, and they begin again if it is still blank.
        """
        with self.talking:
            self.start_blank()
            self.members = members or self.members
            self.forget(backup)
            self.did("holds", members=self.members, guest=False)
            steps = [("charter", charter)] if charter else []
            steps += [("words", {"words": self.valley.words[member], "new_pin": PIN}) for member in [*self.members, *leavers]]
            last, last_body = f"finish?first={str(first).lower()}", backup.read_bytes() if backup else b""
            for real_s in [*crashes, None]:
                for step, body in steps + [(last, last_body)] * (real_s is None):
                    status, data = self.call("POST", f"/v1/recovery/{step}", body)
                    if status != 200:
                        self.valley.expect("R1", f"{self.name} is given its {step}: {data}", status, 200)
                if real_s is not None:
                    status = self.crash_in(real_s, f"/v1/recovery/{last}", last_body)
                    self.valley.stage(f"{self.name} is back", lambda: self.call("GET", "/v1/household")[0] == 200, hours=2)
                    is_blank = json.loads(self.call("GET", "/v1/household")[1])["blank"]
                    self.valley.expect("A1", f"{self.name} answered {status} to its recovery, and is blank", status == 200 and is_blank, False)
                    if not is_blank:
                        break
            self.valley.stage(f"{self.name} has started", lambda: self.call("GET", "/v1/status")[0] == 200, hours=2)

    def become_guest(self, member):
        with self.talking:
            shutil.copytree(self.valley.founded / "blank-handset", self.folder)
            keys = (self.valley.home[member].folder / "keys.toml").read_text().splitlines()
            (self.folder / "keys.toml").write_text(next(line for line in keys if line.startswith(f"{member} =")))
            self.members, self.is_guest = [member], True
            self.did("holds", members=self.members, guest=True)
            self.start()

    def save_backup(self):
        copy = self.valley.root / f"{self.name}.{next(self.copies)}.backup"
        with self.talking:
            copy.write_bytes(self.insist("GET", "/v1/backup", raw=True))
            self.did("backup", copy=copy.name)
        return copy

    def add_backup(self, backup, crash_real_s=None):
        """That numbers the inbox afresh, so the record takes it for a new disk. What must be kept is asked here, even if it crashes."""
        def contents():
            self.valley.stage(f"{self.name} answers", lambda: self.look(fully=True))
            lists = itertools.product(self.members, ["payments", "takings", "texts", "inbox"])
            items = ((name, it) for member, name in lists for it in self.listed(name, member) + self.listed(f"{name}?archived=true", member))
            return Counter((name, *(it.get(field) for field in ("id", "payer", "seq", "amount", "sender", "body"))) for name, it in items)

        with self.talking:
            before = contents()
            request = "/v1/backup", backup.read_bytes(), {"Harrow-Session": self.session(self.members[0])}
            status = self.call("POST", *request)[0] if crash_real_s is None else self.crash_in(crash_real_s, *request) or 200
            self.valley.expect("R10", f"{self.name} takes its backup while in use", status, 200)
            self.forget(None)
            self.did("start", clock_error_s=self.clock_error_s)
            after = contents()
            self.valley.expect("R10", f"what {self.name}'s backup took away", list(before - after), [])
            self.valley.expect("R10", f"what {self.name}'s backup doubled", [it for it, count in after.items() if count > max(before[it], 1)], [])

    def damage(self, dice, is_ruined):
        """While it is off, a bit of its database is flipped, or a page is ruined. Returns the place."""
        with self.talking:
            self.kill()
            self.hear_last_words()
            disk = bytearray(self.disk.read_bytes())
            place = dice.choice([place for place, byte in enumerate(disk) if byte and place >= PAGE_BYTES])
            if is_ruined:
                page = place - place % PAGE_BYTES
                disk[page:page + PAGE_BYTES] = dice.randbytes(PAGE_BYTES)
                self.forget(None)
            else:
                disk[place] ^= 1 << dice.randrange(8)
            self.disk.write_bytes(disk)
            self.did("damage", place=place, is_ruined=is_ruined)
            self.start()
        return place

    def forget(self, copy):
        self.cursors = {}
        super().forget(copy)

    def hear_last_words(self):
        """Starts it with no radio and reads it, so that the record lacks nothing that the lost disk held."""
        modem_port, self.modem_port = self.modem_port, 1
        self.start()
        self.valley.stage(f"{self.name} shows what its disk held", lambda: self.look(fully=True), hours=2)
        self.kill()
        self.modem_port = modem_port

    def watch(self):
        while not self.valley.is_over.wait(max(LOOK_EVERY_REAL_S, len(self.valley.handsets) / LOOKS_A_SECOND_MAX)):
            self.look()
            self.answer_held()
            with self.talking:
                self.take_back()

    def take_back(self):
        """A handset stands down if it is put back to before its own takeover. Its members take the account back unless they have another."""
        for member in self.members:
            has_another = any(it is not self and not it.is_guest and member in it.members for it in self.valley.handsets.values())
            if self.shown.get((member, "/v1/account"), {}).get("stood_down") and not has_another:
                self.ask("POST", "/v1/account/take-back", {}, member)

    def answer_held(self):
        """The member confirms each held payment, but for one that they have made again or a refund that the till may have made."""
        with self.talking:
            for member in self.members:
                self.confirm_held_texts(member)
                for held in [it for it in self.shown.get((member, "/v1/payments"), []) if it["waiting"] == "confirmation"]:
                    path = f"/v1/payments/{held['id']}"
                    if (self.ask("GET", path, member=member, quietly=True) or {}).get("waiting") != "confirmation":
                        continue
                    self.status = None
                    if held["id"] in self.valley.made_again or (not self.ask("POST", f"{path}/confirm", {}, member) and self.status == 422):
                        self.ask("POST", f"{path}/release", {}, member)

    def confirm_held_texts(self, member):
        """The member still means a held text, unless they have since written to its reader from a disk that lacked it."""
        texts = self.shown.get((member, "/v1/texts"), [])
        for held in [it for it in texts if it.get("held")]:
            written = self.valley.texts_written.get((member, held["recipient"]), [])
            later = written[written.index(held["id"]) :] if held["id"] in written else []
            if set(later) <= {it["id"] for it in texts}:
                self.ask("POST", f"/v1/texts/{held['id']}/confirm", {}, member)

    def look(self, fully=False):
        """Reads the account, and the lists and the feed if there may be news. Returns whether it answered."""
        with self.talking:
            self.looks += 1
            for member in self.members:
                before = self.shown.get((member, "/v1/account"), {})
                if not (account := self.ask("GET", "/v1/account", member=member)):
                    return False
                if fully or self.looks % 16 == 0 or any(account[it] != before.get(it) for it in ("last_notice", "balance")):
                    answers = [self.ask("GET", f"/v1/{name}", member=member) for name in ("balances", *LISTS)]
                    feed = self.ask("GET", f"/v1/feed?after={self.cursors.get(member, 0)}", member=member)
                    if feed is None or None in answers:
                        self.shown.pop((member, "/v1/account"), None)
                        return False
                    self.cursors[member] = feed["notices"][-1]["number"] if feed["notices"] else self.cursors.get(member, 0)
            return True

    def read_statements(self):
        for member in self.members:
            self.ask("GET", "/v1/statement", member=member)

    def insist(self, method, path, body=None, member=None, raw=False):
        """Repeats a request until it is answered, unless the disk that may have taken it is lost: no other knows its id."""
        disks_lost, deadline = self.disks_lost, self.valley.now() + 12 * HOUR
        while self.valley.now() < deadline:
            with self.talking:
                self.status = None
                if self.disks_lost != disks_lost:
                    return None
                answer = self.ask(method, path, body, member or self.members[0], raw)
                if self.status not in (None, 409, 507):
                    return answer
            time.sleep(0.1)
        raise NotStaged(f"{self.name} answers {path}")

    def key_in(self, path, member, **body):
        body = {"id": next(self.valley.ids), **body}
        self.insist("POST", path, body, member)
        return body["id"]

    def pay(self, payee, amount, member=None, **more):
        member = member or self.members[0]
        return self.key_in("/v1/payments", member, payer=member, payee=payee, amount=amount, **more)

    def text(self, recipient, body, member=None):
        member = member or self.members[0]
        id = self.key_in("/v1/texts", member, sender=member, recipient=recipient, body=body)
        self.valley.texts_written.setdefault((member, recipient), []).append(id)
        return id

    def sell(self, amount, member=None, **more):
        member = member or self.members[0]
        return self.insist("POST", "/v1/sales", {"id": next(self.valley.ids), "seller": member, "amount": amount, **more}, member)

    def refund(self, taking, **more):
        return self.insist("POST", "/v1/refunds", {"payer": taking["payer"], "seq": taking["seq"], **more}, taking["payee"])

    def amend(self, act, **body):
        return self.insist("POST", f"/v1/steward/{act}", body)

    def is_in_force(self, amendment):
        overview = self.ask("GET", "/v1/steward", member=self.members[0], quietly=True) or {"amendments": []}
        entry = next((it for it in overview["amendments"] if it["number"] == amendment["number"] and it["in_force"]), None)
        if entry:
            self.valley.note(in_force=entry)
        return bool(entry)

    def listed(self, name, member=None):
        return self.shown.get((member or self.members[0], f"/v1/{name}")) or []

    def find(self, name, member=None, **fields):
        return next((item for item in self.listed(name, member) if fields.items() <= item.items()), None)

    def is_checked(self, member=None):
        return (self.listed("account", member) or {}).get("checked")
