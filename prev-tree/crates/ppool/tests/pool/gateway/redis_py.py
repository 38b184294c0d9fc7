import sys

import redis

client = redis.Redis(port=int(sys.argv[1]))
binary = bytes(range(256))

assert client.info()["loading"] == 0
assert client.set("seat", binary, nx=True, ex=500) is True
assert client.set("seat", "theirs", nx=True) is None
assert client.mget("seat", "nobody") == [binary, None]
assert 0 < client.ttl("seat") <= 500
assert client.incrbyfloat("price", 1.5) == 1.5
assert sorted(client.scan_iter(count=1000)) == [b"price", b"seat"]

pipeline = client.pipeline(transaction=False)
for index in range(1000):
    pipeline.incr(f"counter{index % 10}")
assert pipeline.execute() == [index // 10 + 1 for index in range(1000)]

with client.pipeline() as transaction:
    transaction.watch("{ann}balance")
    client.set("{ann}balance", 10)
    transaction.multi()
    transaction.set("{ann}balance", 0)
    try:
        transaction.execute()
        sys.exit("a watched key changed, and the transaction ran")
    except redis.WatchError:
        pass
assert client.pipeline().decrby("{ann}balance", 3).incrby("{ann}spent", 3).execute() == [7, 3]

# Keys of a transaction need no tag.
assert client.pipeline().set("stock", 5).decr("stock").set("order", "ann", ex=500).execute() == [True, 4, True]


def refund(transaction):
    buyer = transaction.get("order")
    transaction.multi()
    transaction.rename("order", b"refunded:" + buyer).incr("stock")


assert client.transaction(refund, "order", "refunded:ann") == [True, 5]
assert client.exists("order", "refunded:ann") == 1 and client.ttl("refunded:ann") > 0

with client.lock("lock:seat", timeout=500) as lock:
    assert lock.owned() and not client.lock("lock:seat").acquire(blocking=False)
    assert lock.extend(500) and client.ttl("lock:seat") > 500
    assert lock.reacquire()
assert not lock.locked()

add_seat = client.register_script("return redis.call('HINCRBY', KEYS[1], ARGV[1], 1)")
pipeline = client.pipeline()
add_seat(keys=["{ann}cart"], args=["stalls"], client=pipeline)
assert pipeline.hgetall("{ann}cart").execute() == [1, {b"stalls": b"1"}]
assert list(client.scan_iter(_type="hash", count=1000)) == [b"{ann}cart"]
print("done")
