"""What the nodes' radios are given, and what the air's diary says that they sent."""

import base64
import contextlib
import json
import math
import socket
import threading
from collections import defaultdict

SETTINGS = """charter = "charter.bin"
[clock]
start_unix_s = {}
start_reading_s = {}
speed = {}
[plan]
region = "simulated"
channels_hz = [868100000, 868300000, 868500000, 867100000, 867300000, 867500000, 867700000, 867900000]
power_dbm = 14
antenna_gain_dbi = 2.15
"""
SCENARIO = """seed = 1
start_hour = 8
end_s = 1000000
nearby_km = 6.0
[radio]
channels = 8
max_frame_bytes = 200
duty_cycle = 0.01
duty_window_s = 3600
fading_db = 3.0
"""
FEND, FESC, DATA, SET_RADIO = b"\xc0", 0xdb, b"\0", b"\6\x09"
# Two kinds of datagram in Semtech's protocol, which has the kind in its fourth byte: frames that were heard, and a frame to send.
PUSH_DATA, PULL_RESP = 0, 3
# The places of `Sent` and `Refused` among the kinds of line in the air's diary.
SENT, REFUSED = 5, 6


def write_scenario(folder, places, spots, events):
    """The air needs only links, which are as the founding guesses them, and a radio for each name in `spots`."""
    folder.mkdir()
    links = []
    for one, kind, *here in places:
        for other, other_kind, *there in places:
            roofs = [kind, other_kind].count("relay")
            snr_db = [-13, -1, 8][roofs] - 35 * math.log10(max(math.dist(here, there), 0.15))
            if snr_db >= -20 and (one != other or kind != "relay"):
                links.append(f"{one},{other},{snr_db:.1f},0.06")
    tables = {
        "sites": ["site,kind,village,x_km,y_km", *(f"{name},{'relay' if kind == 'relay' else 'spot'},v,{x},{y}" for name, kind, x, y in places)],
        "links": ["from,to,snr_db,loss", *links],
        "handsets": ["handset,home", *(f"{name},{spot}" for name, spot in spots.items())],
        "members": ["member,handset,credit_limit", *(f"{name},{name},0" for name in spots)],
    }
    for name, rows in tables.items():
        (folder / f"{name}.csv").write_text("\n".join(rows) + "\n")
    (folder / "scenario.toml").write_text(SCENARIO)
    (folder / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in sorted(events, key=lambda event: event["t"])))


def garbler(modem_port, is_lost):
    """Spoils the frames that a handset sends, if they are to be lost."""
    return tap(modem_port, lambda frame: spoil(frame) if frame[:1] == DATA and is_lost(len(frame) - 1 - frame.count(FESC)) else frame, bytes)


def spoil(frame):
    return frame[:-2] + b"\1" if frame[-2] == FESC else frame[:-1] + (b"\2" if frame[-1] == 1 else b"\1")


def tap_modem(modem_port, lost_way):
    """Spoils all that a handset hears while `lost_way()` is "in", and all that it sends while that is "out". Returns the port for it."""
    def lose(way):
        return lambda frame: spoil(frame) if frame[:1] == DATA and lost_way() == way else frame

    return tap(modem_port, lose("out"), lose("in"))


def tap_forwarder(port, relay_port, lost_way):
    """The same for a relay that listens at `relay_port`, and whose packet forwarder calls `port`. Returns a function that frees the port."""
    middle, relay = socket.socket(type=socket.SOCK_DGRAM), ("127.0.0.1", relay_port)
    middle.bind(("127.0.0.1", port))

    def carry(forwarder=None):
        while True:
            datagram, source = middle.recvfrom(4096)
            if not datagram:
                return middle.close()
            forwarder = forwarder if source == relay else source
            if datagram[3] == PULL_RESP and lost_way() == "out":
                order = json.loads(datagram[4:])
                order["txpk"]["data"] = base64.b64encode(bytes(order["txpk"]["size"])).decode()
                datagram = datagram[:4] + json.dumps(order).encode()
            if datagram[3] != PUSH_DATA or lost_way() != "in":
                middle.sendto(datagram, forwarder if source == relay else relay)

    def stop():
        middle.sendto(b"", middle.getsockname())
        carrier.join()

    carrier = threading.Thread(target=carry, daemon=True)
    carrier.start()
    return stop


def recorder(modem_port, tape):
    """Keeps each frame that a handset sends or hears, with the command that had tuned its radio."""
    tunings = []

    def keep(frame):
        if frame.startswith(SET_RADIO):
            tunings[:] = [frame]
        elif frame[:1] == DATA and tunings:
            tape.append((tunings[0], frame))
        return frame

    return tap(modem_port, keep, keep)


def replay(valley, modem_port, tape, dice, is_over):
    """An outsider sends the latest frame again, or any older one, or an altered one, as often as the duty cycle allows."""
    count = 0
    with socket.create_connection(("127.0.0.1", modem_port)) as modem:
        while not is_over():
            tuning, frame = dice.choice([tape[-1], dice.choice(tape)])
            modem.sendall(FEND + tuning + FEND + FEND + (spoil(frame) if dice.random() < 0.2 else frame) + FEND)
            valley.sleep(120 * time_on_air(tuning[-2], len(frame)))
            count += 1
    return count


def tap(modem_port, on_its_way_out, on_its_way_in):
    """Stands between a handset and its KISS modem, and passes each message through a function. Returns its port."""
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source, target, change):
        rest = b""
        with contextlib.suppress(OSError), source, target:
            while data := source.recv(4096):
                *frames, rest = (rest + data).split(FEND)
                target.sendall(b"".join(change(frame) + FEND for frame in frames))

    def serve():
        while True:
            handset, modem = listener.accept()[0], socket.create_connection(("127.0.0.1", modem_port))
            for source, target, change in (handset, modem, on_its_way_out), (modem, handset, on_its_way_in):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=carry, args=(source, target, change), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return listener.getsockname()[1]


def time_on_air(sf, size):
    return (20.25 + 5 * max(math.ceil((8 * size - 4 * sf + 44) / (4 * sf)), 0)) * 2**sf / 125_000


def read_line(line):
    """A diary's line is COBS around postcard, which for these kinds is a row of varints."""
    data, place = bytearray(), 0
    while place < len(line):
        data += line[place + 1:place + line[place]] + b"\0"
        place += line[place]
    number = shift = 0
    for byte in data[:-1]:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield number
            number = shift = 0


def summarise(diary):
    """The air refuses a frame that is too long or over the budget, so a node that tries to send one shows as `refused`."""
    frames, refused, longest = defaultdict(list), 0, 0
    for kind, *fields in map(read_line, diary.read_bytes().split(b"\0")[:-1]):
        refused += kind == REFUSED
        if kind == SENT:
            micros, node, _, sf, size = fields
            frames[node].append((micros / 1e6, time_on_air(sf + 7, size)))
            longest = max(longest, size)
    busiest = 0
    for sent in frames.values():
        first = used = 0
        for at, length in sent:
            used += length
            while sum(sent[first]) <= at + length - 3600:
                used, first = used - sent[first][1], first + 1
            busiest = max(busiest, used - max(at + length - 3600 - sent[first][0], 0))
    return {"frames": sum(map(len, frames.values())), "refused": refused, "longest_bytes": longest, "busiest_hour_s": round(busiest, 3)}
