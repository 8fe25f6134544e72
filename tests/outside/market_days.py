"""Market days at full size, which only `harrow sim` can play. Its record is held against the promises of a whole day."""

import csv
import subprocess
from collections import Counter

from history import read
from radio import time_on_air
from valley import DAY, HOUR

# They are played only when they are named, since each takes a core for ten minutes or more.
DAYS = ["market-day", "market-day-outage"]
# An hour with so many payments is one of the market's. Texts are starved in it if fewer than this share are stored.
MARKET_PAYMENTS_MIN, TEXTS_SHARE_MIN = 1000, 0.5


def play(harrow, name, folder, seed):
    subprocess.run([harrow, "draw", folder / "scenario", "--day", name, "--seed", str(seed)], check=True, stdout=subprocess.DEVNULL)
    with open(folder / "summary", "w") as summary:
        subprocess.run([harrow, "sim", folder / "scenario", "--out", folder / "run", "--threads", "1"], stdout=summary, stderr=summary)


def texts_are_not_starved(events, history):
    def hourly(rows, key, kind):
        return Counter(row["t"] // HOUR for row in rows if row[key] == kind)

    written, stored = hourly(events, "do", "text"), hourly(history, "saw", "stored")
    for hour, payments in hourly(events, "do", "pay").items():
        if payments >= MARKET_PAYMENTS_MIN:
            yield stored[hour] >= TEXTS_SHARE_MIN * written[hour], f"in hour {hour:.0f}, {written[hour]} texts were written and {stored[hour]} stored"


def the_day_is_carried(events, history):
    ended = {row["id"] for row in history if row["saw"] in ("shown", "acked")}
    for kind in "pay", "text":
        ids = {event["id"] for event in events if event["do"] == kind}
        yield ids <= ended, f"{len(ids - ended)} of {len(ids)} requests to {kind} had not ended"


def echoes_take_little(events, frames):
    """The record does not mark an echo, so this counts all that a handset which stays at home sends, its own frames too."""
    travellers, airtime = {event["handset"] for event in events if event["do"] == "move"}, Counter()
    for frame in frames:
        if frame["node"].startswith("h") and frame["node"] not in travellers and float(frame["t"]) < DAY:
            airtime[frame["node"]] += time_on_air(int(frame["sf"]), int(frame["bytes"]))
    return ((seconds < 0.003 * DAY, f"{handset} sent for {seconds:.0f} s") for handset, seconds in airtime.items())


def judge(folder):
    """The verdicts, as `checks.judge` gives them, and the promises whose check caught a forged breach."""
    events, history = read(folder / "scenario" / "events.jsonl"), read(folder / "run" / "history.jsonl")
    endless = [{"t": 0, "node": "h", "sf": 7, "bytes": 200}] * 1000
    with open(folder / "run" / "air.csv") as air:
        checks = {"D3": (texts_are_not_starved, history, []), "D4": (the_day_is_carried, history, []), "D7": (echoes_take_little, csv.DictReader(air), endless)}
        cases = {id: list(check(events, record)) for id, (check, record, _) in checks.items()}
    verdicts = {id: (len(found), [case for holds, case in found if not holds]) for id, found in cases.items()}
    return verdicts, {id for id, (check, _, forged) in checks.items() if not all(holds for holds, _ in check(events, forged))}
