"""redis-py's cluster client, on its default settings, counts on many keys while a gateway dies."""
import sys
import time

import redis

client = redis.RedisCluster(host="127.0.0.1", port=int(sys.argv[1]))
assert len(client.get_primaries()) == 3
keys = [f"counter:{number}" for number in range(50)]

pipeline = client.pipeline()
for key in keys:
    pipeline.set(key, 0)
assert pipeline.execute() == [True] * len(keys)
each_once = sorted(key.encode() for key in keys)
assert sorted(client.scan_iter("counter:*")) == each_once
assert sorted(client.keys("counter:*", target_nodes="primaries")) == each_once
assert client.dbsize(target_nodes="primaries") == len(keys)
assert client.mget_nonatomic(keys) == [b"0"] * len(keys)


def until_answered(call):
    """The client gives up if the others have not yet missed the dead gateway."""
    for _ in range(600):
        try:
            return call()
        except (redis.ConnectionError, redis.TimeoutError):
            time.sleep(0.1)
    raise AssertionError("a key is not served again")


counts = dict.fromkeys(keys, 0)
repeated = 0
while not until_answered(lambda: client.exists("stop")):
    for key in keys:
        count = until_answered(lambda: client.incr(key))
        assert count > counts[key], f"an increment of {key} was lost"
        repeated += count - counts[key] - 1
        counts[key] = count
    until_answered(lambda: client.incr("rounds"))

# Only the call that was in flight at the death may have been applied, and then sent again.
assert repeated <= 1, repeated
assert len(client.get_primaries()) == 2
print("done")
