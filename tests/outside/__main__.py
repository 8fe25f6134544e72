"""Checks the promises of PROMISES.md from outside, with every node its own process.

    python3 tests/outside target/release/harrow [--marks] [--only NAME ...] [--out FOLDER]

It founds exchanges, plays stories and storms through the API while nodes fail, and records all that was sent and answered.
It then holds each record against the promises, and forges the records to show that each check can fail.
It exits with 1 for a new breach, with 2 if a play could not be played out, and with 0 if known.py has every breach. All of it takes about half an hour.
It needs Python 3.10, `cc`, and `harrow-verifier` beside the program. A play whose folder exists is only checked again.
"""

import sys

sys.dont_write_bytecode = True

import argparse
import multiprocessing
import threading
import traceback
from collections import defaultdict
from pathlib import Path

import book_stories  # noqa: F401
import checkpoint_stories  # noqa: F401
import checks
import desk_stories  # noqa: F401
import disk_stories
import forgeries
import history_stories  # noqa: F401
import impostor_stories  # noqa: F401 (it adds to STORIES)
import later_stories  # noqa: F401
import market_days
import market_stories  # noqa: F401
import ports
import radio_stories  # noqa: F401
import text_stories  # noqa: F401
from history import History, read
from known import is_known
from stories import STORIES
from storms import CROWD, STORMS, UPGRADE_STORMS
from valley import NotStaged, Valley

UPGRADES = UPGRADE_STORMS | disk_stories.UPGRADES
PLAYS = STORMS | STORIES | UPGRADES | CROWD


def play(options, name):
    """What goes wrong with the playing itself is noted in the record."""
    valleys, runs, troubles = [], [], []

    def make_valley(places, members, **more):
        # A relay that is tapped takes a second port.
        runs.append(ports.take(2 * sum(kind == "relay" for _, kind, *_ in places) + len(members) + len(more.get("spares", ()))))
        first = options.earlier if name in UPGRADES else options.harrow
        valleys.append(Valley(first, options.out / name, options.speed, options.port + runs[0].start, places, members, has_marks=options.marks, **more))
        valleys[0].latest_harrow = options.harrow
        return valleys[0]

    threading.excepthook = lambda failure: troubles.append("".join(traceback.format_exception(failure.exc_value)))
    try:
        PLAYS[name](make_valley, options.seed)
    except NotStaged as wait:
        troubles.append(f"gave up waiting until {wait}")
    except Exception:
        troubles.append(traceback.format_exc())
    finally:
        for valley in valleys:
            valley.note(troubles=troubles)
            valley.close()
        for run in runs:
            ports.give_back(run)


def play_and_check(task):
    options, name = task
    if not (options.out / name).exists():
        market_days.play(options.harrow, name, options.out / name, options.seed) if name in market_days.DAYS else play(options, name)
    if name in market_days.DAYS:
        return name, *market_days.judge(options.out / name), []
    rows = read(options.out / name / "record.jsonl")
    verifier = options.harrow.with_name("harrow-verifier")
    history = History(rows, verifier)
    verdicts = checks.judge(history)
    print(f"{name}: {history.summary()}", *(f"    NOT PLAYED OUT: {it}" for it in history.troubles), sep="\n", flush=True)
    return name, verdicts, forgeries.caught(rows, verifier, verdicts), history.troubles


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("harrow", type=lambda path: Path(path).resolve())
    parser.add_argument("--out", type=lambda path: Path(path).resolve(), default="runs/outside")
    parser.add_argument("--only", nargs="+", choices=[*PLAYS, *market_days.DAYS], metavar="NAME", help="%(choices)s")
    # It adds the check of an upgrade, whose gain was not measured. It is off because it needs a build of the
    # earlier version. Give it before every release. journal/packages.md says what an upgrade must keep.
    parser.add_argument("--earlier", type=lambda path: Path(path).resolve(), help="an earlier version of the program, to upgrade from")
    parser.add_argument("--marks", action="store_true", help="give each node the memory that proves its disk current, as its service does")
    for name, default in dict(seed=1, speed=50, jobs=12, port=15000).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    options.only = options.only or [*STORMS, *(UPGRADES if options.earlier else []), *STORIES]
    with multiprocessing.get_context("fork").Pool(options.jobs, maxtasksperchild=1) as pool:
        results = pool.map(play_and_check, [(options, name) for name in options.only], chunksize=1)
    cases, new, known, can_fail = defaultdict(int), defaultdict(list), defaultdict(list), set()
    for name, verdicts, caught, _ in results:
        can_fail |= caught
        for promise, (count, found) in verdicts.items():
            cases[promise] += count
            for label, breaches in ("NEW", new), ("known", known):
                lines = [f"{label} in {name}: {it}" for it in found if is_known(name, promise, it) == (breaches is known)]
                breaches[promise] += lines[:3] + [f"{label} in {name}: and {len(lines) - 3} more"] * (len(lines) > 3)
    for promise in checks.IDS:
        proof = "a forged breach was caught" if promise in can_fail else "NO FORGED BREACH WAS CAUGHT"
        unbroken = f"kept ({cases[promise]} cases; {proof})" if cases[promise] else "not checked"
        verdict = "BROKEN" if new[promise] else "broken, as is known" if known[promise] else unbroken
        print(f"{promise:4}{verdict}", *new[promise], *known[promise], sep="\n      ")
    sys.exit(1 if any(new.values()) else 2 if any(troubles for *_, troubles in results) else 0)


if __name__ == "__main__":
    main()
