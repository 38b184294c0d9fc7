#!/usr/bin/env python3
"""A ticket sale on Passive Pool: more buyers than seats, holds that expire, and no seat sold twice.

    pip install redis
    python3 examples/ticket_sale.py

Kill a box while it runs: its pid is in nodes.json, in the pool's directory.

A seat is one key. It is absent while the seat is free, "held:BUYER" with an expiry during checkout, and
"sold:BUYER" for good. Every step names its buyer and is conditional, so it is safe to send again when
its outcome is unknown.

Holding is one script, which takes all of a buyer's seats or none. Paying is one transaction, with WATCH and
MULTI: it sells the seats and moves their price from the buyer's wallet to the box office, all or nothing.
"""

import argparse
import collections
import os
import random
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

THINKING_S = 0.125
PATIENCE_S = 30
PRICE = 45
BUDGET = 200

HOLD = """
for _, seat in ipairs(KEYS) do
  local state = redis.call('GET', seat)
  -- An earlier attempt, whose answer was lost, may have done the job.
  if state and state ~= ARGV[1] then return 0 end
end
for _, seat in ipairs(KEYS) do redis.call('SET', seat, ARGV[1], 'PX', ARGV[2]) end
return 1
"""


class Buyer:
    """One visit to the shop: hold some seats, then pay, dawdle or leave."""

    def __init__(self, pool, show, hold_s):
        self.pool, self.hold_s = pool, hold_s
        self.name = uuid.uuid4().hex
        self.held, self.sold = f"held:{self.name}", f"sold:{self.name}"
        self.wallet, self.takings = f"wallet:{self.name}", f"{show}:takings"
        self.events = collections.Counter()

    def call(self, function, *arguments):
        """Makes a call that is safe to repeat until the pool gives a definite answer."""
        deadline, pause_s = time.monotonic() + PATIENCE_S, 0.01
        while True:
            try:
                return function(*arguments)
            except (redis.ConnectionError, redis.TimeoutError, redis.ResponseError) as error:
                # UNAVAILABLE was not applied. UNKNOWN may have been, and so may a command whose
                # connection broke. Any other error would only come again.
                # A pipeline puts some words of its own before the error's.
                text = str(error).rpartition("caused error: ")[2]
                word = text.split()[0] if isinstance(error, redis.ResponseError) else "UNKNOWN"
                if word not in ("UNAVAILABLE", "UNKNOWN") or time.monotonic() > deadline:
                    raise
                self.events[f"retries after {word}"] += 1
            time.sleep(random.uniform(0, pause_s))
            pause_s = min(2 * pause_s, 0.5)

    def browse(self, seats):
        """MGET would show all seats at one instant. That is slow while they keep changing, and a glance does not need it."""
        pipeline = self.pool.pipeline(transaction=False)
        for seat in seats:
            pipeline.get(seat)
        return pipeline.execute()

    def hold(self, seats):
        return self.call(self.pool.eval, HOLD, len(seats), *seats, self.held, int(self.hold_s * 1000)) == 1

    def pay(self, seats):
        """Succeeds only while the holds are still ours, and removes their expiry."""

        def checkout(transaction):
            states = set(transaction.mget(seats))
            if states != {self.held}:
                return states == {self.sold}
            transaction.multi()
            transaction.mset(dict.fromkeys(seats, self.sold))
            transaction.decrby(self.wallet, PRICE * len(seats))
            transaction.incrby(self.takings, PRICE * len(seats))
            return True

        self.call(self.pool.setnx, self.wallet, BUDGET)
        return self.call(lambda: self.pool.transaction(checkout, *seats, value_from_callable=True))

    def visit(self, seats):
        """Whether this buyer went home with the seats."""
        if not self.hold(seats):
            self.events["races lost"] += 1
            return False
        mood = random.random()
        if mood < 0.1:
            self.events["holds abandoned"] += 1
            return False
        time.sleep(1.2 * self.hold_s if mood < 0.2 else random.uniform(0, THINKING_S))
        bought = self.pay(seats)
        self.events["orders paid" if bought else "holds expired at checkout"] += 1
        return bought


def shop(pool, show, seats, hold_s):
    """Sends one buyer after another until all is sold. Returns their tickets, and what happened to them."""
    tickets, events = [], collections.Counter()
    while seats:
        buyer = Buyer(pool, show, hold_s)
        # Everybody wants the front rows.
        front = seats[:50]
        states = dict(zip(front, buyer.call(buyer.browse, front)))
        seats = [seat for seat in seats if not (states.get(seat) or "").startswith("sold:")]
        free = [seat for seat in front if states[seat] is None]
        wanted = random.sample(free, min(len(free), random.randint(1, 3)))
        if not wanted:
            time.sleep(0.05)
        elif buyer.visit(wanted):
            tickets += [(seat, buyer) for seat in wanted]
        events += buyer.events
    return tickets, events


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=6379)
    parser.add_argument("--seats", type=int, default=1000)
    parser.add_argument("--buyers", type=int, default=64, help="how many shop at the same time")
    parser.add_argument("--hold", type=float, default=3, help="seconds that a buyer has to pay; a slow machine needs more")
    args = parser.parse_args()

    # The library's own retries are off, so that the buyers see every doubt.
    pool = redis.Redis(args.host, args.port, password=os.environ.get("PPOOL_PASSWORD"), decode_responses=True,
                       retry=Retry(NoBackoff(), 0), socket_timeout=10, max_connections=args.buyers + 1)
    try:
        pool.ping()
    except redis.RedisError as error:
        sys.exit(f"{error}\nStart a pool with `cargo run --release -- up`, or give --host and --port.")
    show = f"show:{uuid.uuid4().hex[:8]}"
    seats = [f"{show}:seat:{number}" for number in range(args.seats)]
    print(f"selling {len(seats)} seats to {args.buyers} buyers at a time", flush=True)
    with ThreadPoolExecutor(args.buyers) as threads:
        results = list(threads.map(lambda _: shop(pool, show, seats, args.hold), range(args.buyers)))
    for event, count in sum((events for _, events in results), collections.Counter()).most_common():
        print(f"{count:8} {event}")

    # What the buyers were told must be just what the pool remembers: one ticket for each seat.
    tickets = [ticket for tickets, _ in results for ticket in tickets]
    auditor = Buyer(pool, show, args.hold)
    holders = collections.defaultdict(list)
    for seat, buyer in tickets:
        holders[seat].append(buyer.sold)
    wrong = [f"{seat}: tickets {holders[seat]}, but the pool says {record}"
             for seat in seats if holders[seat] != [record := auditor.call(pool.get, seat)]]
    for buyer, count in collections.Counter(buyer for _, buyer in tickets).items():
        if (left := int(auditor.call(pool.get, buyer.wallet))) != BUDGET - PRICE * count:
            wrong.append(f"{buyer.name} has {count} tickets, and {left} left")
    if (takings := int(auditor.call(pool.get, auditor.takings))) != PRICE * len(seats):
        wrong.append(f"the box office has taken {takings}")
    if wrong:
        sys.exit("\n".join(wrong))
    print(f"all {len(seats)} seats sold, none twice")


if __name__ == "__main__":
    main()
