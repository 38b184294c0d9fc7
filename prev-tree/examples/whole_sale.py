#!/usr/bin/env python3
"""A whole on-sale on Passive Pool: a waiting room, a live seat map, holds that lapse, and a queue of orders.

    pip install redis
    python3 examples/whole_sale.py

  room     a sorted set: fans by their lots, which gives each a rank
  door     a list: the fans who have been let in, for whom the tills wait
  map      a bitmap of the seats that are taken, whose changes are published
  holds    a sorted set: "SEAT:FAN" by the time at which the hold lapses
  orders   a stream, whose entries the printers share as a group
  tickets  a hash: each seat's owner

The keys share a tag, so each script is one write. For what to do when a call fails, see ticket_sale.py.
"""

import argparse
import os
import random
import sys
import threading
import time
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import redis

TILLS = 8

ADMIT = """
local room, door = unpack(KEYS)
local fans = redis.call('ZPOPMIN', room, math.max(0, ARGV[1] - redis.call('LLEN', door)))
for place = 1, #fans, 2 do redis.call('RPUSH', door, fans[place]) end
"""

ON_SEATS = """
local map, holds = unpack(KEYS)
local time = redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
local function mark(seat, taken)
  redis.call('SETBIT', map, seat, taken)
  redis.call('PUBLISH', map, seat)
end
"""

HOLD = """
local seat = redis.call('BITPOS', map, 0)
if seat >= tonumber(ARGV[2]) then return false end
mark(seat, 1)
redis.call('ZADD', holds, now + ARGV[3], seat .. ':' .. ARGV[1])
return seat
"""

RELEASE = """
for _, hold in ipairs(redis.call('ZRANGE', holds, 0, now, 'BYSCORE', 'LIMIT', 0, 20)) do
  redis.call('ZREM', holds, hold)
  mark(hold:match('%d+'), 0)
end
"""

BUY = """
if redis.call('ZREM', KEYS[1], ARGV[1] .. ':' .. ARGV[2]) == 0 then return false end
return redis.call('XADD', KEYS[2], '*', 'seat', ARGV[1], 'fan', ARGV[2])
"""


class Sale:
    """Each public method is a service, which runs on a thread of its own until the sale is over."""

    def __init__(self, pool: Any, seats: int) -> None:
        self.pool, self.seats, self.is_over = pool, seats, threading.Event()
        show = "{show:" + uuid.uuid4().hex[:8] + "}"
        self.room, self.door, self.map = f"{show}room", f"{show}door", f"{show}map"
        self.holds, self.orders, self.tickets = f"{show}holds", f"{show}orders", f"{show}tickets"
        pool.xgroup_create(self.orders, "printers", id="0", mkstream=True)

    def _on_seats(self, script: str, *arguments: object) -> Any:
        return self.pool.eval(ON_SEATS + script, 2, self.map, self.holds, *arguments)

    def keep_door(self) -> None:
        """Lets fans in as fast as the tills serve them, and frees the seats of those who have left."""
        while not self.is_over.wait(0.02):
            self.pool.eval(ADMIT, 2, self.room, self.door, 2 * TILLS)
            self._on_seats(RELEASE)

    def serve(self, hold_s: float) -> list[tuple[str, str]]:
        """A till. Returns the seats that it has sold, with their buyers."""
        sold = []
        while not self.is_over.is_set():
            _, fan = self.pool.blpop(self.door, timeout=0.2) or (None, None)
            if fan is None:
                continue
            seat = self._on_seats(HOLD, fan, self.seats, int(1000 * hold_s))
            pays = seat is not None and random.random() < 0.9
            if pays and self.pool.eval(BUY, 2, self.holds, self.orders, seat, fan):
                sold.append((str(seat), fan))
            else:
                self.pool.zadd(self.room, {fan: time.time()})
        return sold

    def print_tickets(self, name: str, crashes: bool) -> None:
        """A printer. It also takes over the orders that another has held for too long."""
        while not self.is_over.is_set():
            new = self.pool.xreadgroup("printers", name, {self.orders: ">"}, count=10, block=200)
            orders = new[0][1] if new else self.pool.xautoclaim(self.orders, "printers", name, 500)[1]
            if orders and crashes:
                return
            for order, fields in orders:
                both = self.pool.pipeline(transaction=True)
                both.hset(self.tickets, fields["seat"], fields["fan"]).xack(self.orders, "printers", order).execute()

    def show_map(self) -> None:
        """A screen in the foyer. A message may be lost or late, so it only says that the map is worth another look."""
        shown = 0
        with self.pool.pubsub(ignore_subscribe_messages=True) as changes:
            changes.subscribe(self.map)
            while not self.is_over.is_set():
                if changes.get_message(timeout=0.2) and (taken := self.pool.bitcount(self.map)) >= shown + self.seats / 5:
                    shown = taken
                    print(f"{taken} seats are taken, and {self.pool.zcard(self.room)} fans wait", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=6379)
    parser.add_argument("--seats", type=int, default=500)
    parser.add_argument("--hold", type=float, default=2, help="seconds that a fan has to pay")
    args = parser.parse_args()
    password = os.environ.get("PPOOL_PASSWORD")
    pool: Any = redis.Redis(args.host, args.port, password=password, decode_responses=True, protocol=2, socket_timeout=90)
    sale = Sale(pool, args.seats)

    joins = pool.pipeline(transaction=False)
    for number in range(4 * args.seats):
        joins.zadd(sale.room, {f"fan{number}": random.random()}, nx=True)
    joins.execute()
    print(f"fan0 has {pool.zrank(sale.room, 'fan0')} of {pool.zcard(sale.room)} fans ahead", flush=True)

    with ThreadPoolExecutor(TILLS + 5) as threads:
        tills = [threads.submit(sale.serve, args.hold) for _ in range(TILLS)]
        others = [threads.submit(sale.print_tickets, name, name == "flaky") for name in ("flaky", "left", "right")]
        others += [threads.submit(sale.keep_door), threads.submit(sale.show_map)]
        services: list[Future[Any]] = [*tills, *others]
        try:
            while pool.hlen(sale.tickets) < args.seats:
                for service in services:
                    if service.done():
                        service.result()  # This raises its error, if it has failed.
                time.sleep(0.1)
        finally:
            sale.is_over.set()

    sold = sorted(ticket for till in tills for ticket in till.result())
    if sold != sorted(pool.hgetall(sale.tickets).items()) or pool.xpending(sale.orders, "printers")["pending"]:
        sys.exit("the tickets are not those that the tills have sold")
    print(f"all {args.seats} seats sold and printed, none twice")


if __name__ == "__main__":
    main()
