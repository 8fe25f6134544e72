#!/usr/bin/env python3
"""Trades through the handsets' API while real processes are killed, paused, cut off, wiped and restored.

It writes all that the clients sent and got back to RUN/record.jsonl, and holds that against the promises.
It shares no code with the product. The seed fixes the requests and faults, and not the machine's timing.
"""

import argparse
import random
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import forgeries
import keeping
import money
import selling
import storm
from history import History, Verifier
from valley import Valley

# In the valley's time. The simulator's swarm allows as long after its last fault.
SETTLE_S = 6 * 3600
AUDIT_EVERY_S = 600
PROMISES = money.PROMISES + keeping.PROMISES


def play(options):
    dice, is_over = random.Random(options.seed), threading.Event()
    options.run.mkdir(parents=True)
    valley = Valley(options.programs / "harrow", options.run, dice, options)
    requests, faults = storm.plan_requests(valley, dice, options), storm.plan_faults(valley, dice, options)
    # These are drawn last, so that a seed's other requests and faults are the same with sales and without.
    sales = selling.plan_sales(valley, dice, options, requests)
    for _, sale, _, _ in sales:
        valley.nodes[valley.homes[sale["seller"]]].sellers.add(sale["seller"])
    valley.note(setup={name: getattr(valley, name) for name in ("directory", "homes", "limits", "cuts")})
    threads = ThreadPoolExecutor(2 * len(valley.nodes) + len(sales))
    try:
        for node in valley.nodes.values():
            node.start()
        clients = [threads.submit(storm.be_a_client, valley.nodes[name], plan, is_over) for name, plan in requests.items()]
        troubles = [threads.submit(storm.befall, valley.nodes[name], plan) for name, plan in faults.items()]
        sellers = [threads.submit(selling.sell, valley, plan, options.minutes * 60 + 600, is_over) for plan in sales]
        troubles += sellers
        while wait(troubles, AUDIT_EVERY_S / options.speed).not_done or any(requests.values()):
            valley.audit()
        healed = valley.now()
        settle(valley, healed + SETTLE_S)
        # Payments that the storm held up are refunded now, and within the same time.
        for (_, _, payments, _), seller in zip(sales, sellers, strict=True):
            if seller.result():
                selling.ask_for_refund(valley, payments[0])
        settle(valley, healed + SETTLE_S)
        print(f"the last fault was mended at {healed:.0f} s, and the run ended at {valley.now():.0f} s")
        is_over.set()
        for thread in clients + troubles:
            thread.result()
        for name, node in valley.nodes.items():
            if name in requests:
                node.look()
            node.kill()
        valley.audit(final=True)
    finally:
        is_over.set()
        valley.close()


def settle(valley: Valley, until_s: float) -> None:
    while valley.now() < until_s and not is_settled(valley):
        valley.sleep(120)


def is_settled(valley):
    statuses = (node.ask("GET", "/v1/status") for node in valley.nodes.values())
    return all(status and status["settled"] for status in statuses)


def check(options):
    lines = (options.run / "record.jsonl").read_text().splitlines()
    verifier = Verifier(options.programs / "harrow-verifier", options.run / "directory.json")
    history = History(lines, verifier)
    summarise(history)
    promises = PROMISES + (selling.PROMISES if history.sales else [])
    broken = {promise.__name__: list(promise(history)) for promise in promises}
    for name, breaches in broken.items():
        print(f"{f'BROKEN {len(breaches)} times' if breaches else 'kept'}: {name}", *breaches[:5], sep="\n    ")
    missed = forgeries.missed(lines, verifier, promises, broken)
    print(f"the checker caught {len(promises) - len(missed)} of {len(promises)} forged breaches", *missed, sep="\n    missed: ")
    return not missed and not any(broken.values())


def summarise(history):
    certified = [verdict.get("certified", []) for verdict in history.verdicts.values()]
    print("answers:", sum(row.get("status") is not None for row in history.rows))
    print("faults:", dict(Counter(row["fault"] for row in history.rows if "fault" in row)), "and", len(history.setup["cuts"]), "cuts")
    for name, requests in ("payments", history.payments), ("texts", history.texts):
        print(f"{name}:", len(requests), dict(Counter(next(iter(request.outcomes), "no outcome") for request in requests.values())))
    if history.sales:
        paid = {sale["id"] for look in history.changes("/v1/till") for sale in selling.paid_sales(look)}
        refunds = Counter(next(iter(request.outcomes), "no outcome") for request in history.payments.values() if "refund_of" in request.sent)
        answers = Counter(row["status"] for row in history.rows if row.get("path") == "/v1/refunds")
        print(f"sales: {len(history.sales)}, {len(paid)} shown as paid; refunds: {dict(refunds)}; answers to asking for one: {dict(answers)}")
    print(f"certificates: {len(certified)}, for {len(history.paid)} payments;",
          sum(len({order["payer"] for order in orders}) > 1 for orders in certified), "with several payers,",
          sum(len({order["payer"] for order in orders}) < len(orders) for orders in certified), "with a chain,",
          sum(verdict.get("round", 0) > 0 for verdict in history.verdicts.values()), "from a later round")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="a new folder to play in, or an old one to check again")
    parser.add_argument("--programs", type=Path, default=Path("target/release"), help="where harrow and harrow-verifier are")
    for name, default in dict(seed=1, speed=50, relays=20, minutes=90, payments=400, texts=300, sales=0, faults=60, port=18000).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    # These two are off so that a seed plays what it always has. Turn them on before a release. The first
    # tries what nodes do as they start, and the second that no answer rests on a clock. Their gain was not
    # measured: journal/independent-check.md has their runs.
    parser.add_argument("--real-start", action="store_true", help="begin as after real set-up, with no airtime and nothing checked")
    parser.add_argument("--wrong-clocks", action="store_true", help="give each wiped or restored handset a wrong clock")
    options = parser.parse_args()
    if not options.run.exists():
        play(options)
    sys.exit(0 if check(options) else 1)


if __name__ == "__main__":
    main()
