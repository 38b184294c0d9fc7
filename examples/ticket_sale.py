#!/usr/bin/env python3
"""A ticket sale on Passive Pool: more buyers than seats, holds that expire, and no seat sold twice.

    pip install redis
    python3 examples/ticket_sale.py

Kill a box while it runs: its pid is in nodes.json, in the pool's directory.

A seat is one key. It is absent while the seat is free, "held:BUYER" with an expiry during checkout, and
"sold:BUYER" for good. Every step names its buyer and is conditional, so it is safe to send again when
its outcome is unknown.

Paying is one script: it sells the seat and books its price, both or neither. A script's keys must share
a {tag}, so each row is one tag, with a hash of its own for the payments.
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

HOLD_S = 0.5
PATIENCE_S = 30
SEATS_PER_ROW = 10
PRICE = 45

PAY = """
local seat, payments, buyer, price = KEYS[1], KEYS[2], ARGV[1], ARGV[2]
local state = redis.call('GET', seat)
if state == 'held:' .. buyer then
  redis.call('SET', seat, 'sold:' .. buyer)
  redis.call('HINCRBY', payments, buyer, price)
  return 1
end
-- An earlier attempt, whose answer was lost, may have done the job.
return state == 'sold:' .. buyer and 1 or 0
"""


def payments_of(seat):
    return seat.split("}")[0] + "}payments"


class Buyer:
    """One visit to the shop: hold a seat, then pay, dawdle or leave."""

    def __init__(self, pool):
        self.pool = pool
        self.name = uuid.uuid4().hex
        self.held, self.sold = f"held:{self.name}", f"sold:{self.name}"
        self.events = collections.Counter()

    def call(self, *command):
        """Sends a command that is safe to repeat until the pool gives a definite answer."""
        deadline, pause_s = time.monotonic() + PATIENCE_S, 0.01
        while True:
            try:
                return self.pool.execute_command(*command)
            except (redis.ConnectionError, redis.TimeoutError, redis.ResponseError) as error:
                # UNAVAILABLE was not applied. UNKNOWN may have been, and so may a command whose
                # connection broke. Any other error would only come again.
                word = str(error).split()[0] if isinstance(error, redis.ResponseError) else "UNKNOWN"
                if word not in ("UNAVAILABLE", "UNKNOWN") or time.monotonic() > deadline:
                    raise
                self.events[f"retries after {word}"] += 1
            time.sleep(random.uniform(0, pause_s))
            pause_s = min(2 * pause_s, 0.5)

    def hold(self, seat):
        # A refusal may mean that an earlier attempt, whose answer was lost, has done the job.
        taken = self.call("SET", seat, self.held, "NX", "PX", int(HOLD_S * 1000))
        return bool(taken) or self.call("GET", seat) == self.held

    def pay(self, seat):
        """Succeeds only while the hold is still ours, and removes its expiry."""
        return self.call("EVAL", PAY, 2, seat, payments_of(seat), self.name, PRICE) == 1

    def visit(self, seat):
        """Whether this buyer went home with the seat."""
        if not self.hold(seat):
            self.events["races lost"] += 1
            return False
        mood = random.random()
        if mood < 0.1:
            self.events["holds abandoned"] += 1
            return False
        time.sleep(1.2 * HOLD_S if mood < 0.2 else random.uniform(0, HOLD_S / 4))
        bought = self.pay(seat)
        self.events["seats bought" if bought else "holds expired at checkout"] += 1
        return bought


def shop(pool, seats):
    """Sends one buyer after another until all is sold. Returns their tickets, and what happened to them."""
    tickets, events = [], collections.Counter()
    while seats:
        buyer = Buyer(pool)
        # Everybody wants the front rows.
        front = seats[:50]
        states = dict(zip(front, buyer.call("MGET", *front)))
        seats = [seat for seat in seats if not (states.get(seat) or "").startswith("sold:")]
        free = [seat for seat in front if states[seat] is None]
        if not free:
            time.sleep(0.05)
        elif buyer.visit(seat := random.choice(free)):
            tickets.append((seat, buyer.sold))
        events += buyer.events
    return tickets, events


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=6379)
    parser.add_argument("--seats", type=int, default=1000)
    parser.add_argument("--buyers", type=int, default=64, help="how many shop at the same time")
    args = parser.parse_args()

    # The library's own retries are off, so that the buyers see every doubt.
    pool = redis.Redis(args.host, args.port, password=os.environ.get("PPOOL_PASSWORD"), decode_responses=True,
                       retry=Retry(NoBackoff(), 0), socket_timeout=10, max_connections=args.buyers + 1)
    try:
        pool.ping()
    except redis.RedisError as error:
        sys.exit(f"{error}\nStart a pool with `cargo run --release -- up`, or give --host and --port.")
    show = uuid.uuid4().hex[:8]
    seats = [f"{{show:{show}:row:{number // SEATS_PER_ROW}}}seat:{number}" for number in range(args.seats)]
    print(f"selling {len(seats)} seats to {args.buyers} buyers at a time", flush=True)
    with ThreadPoolExecutor(args.buyers) as threads:
        results = list(threads.map(lambda _: shop(pool, seats), range(args.buyers)))
    for event, count in sum((events for _, events in results), collections.Counter()).most_common():
        print(f"{count:8} {event}")

    # What the buyers were told must be just what the pool remembers: one ticket for each seat.
    holders = collections.defaultdict(list)
    for seat, ticket in (ticket for tickets, _ in results for ticket in tickets):
        holders[seat].append(ticket)
    records = Buyer(pool).call("MGET", *seats)
    wrong = [f"{seat}: tickets {holders[seat]}, but the pool says {record}"
             for seat, record in zip(seats, records) if holders[seat] != [record]]
    paid = {f"sold:{buyer}": int(amount) for row in set(map(payments_of, seats))
            for buyer, amount in Buyer(pool).call("HGETALL", row).items()}
    if paid != dict.fromkeys(records, PRICE):
        wrong.append(f"the payments are not one for each ticket: {paid}")
    if wrong:
        sys.exit("\n".join(wrong))
    print(f"all {len(seats)} seats sold, none twice")


if __name__ == "__main__":
    main()
