import sys

import django
from django.conf import settings

settings.configure(CACHES={"default": {
    "BACKEND": "django_redis.cache.RedisCache",
    "LOCATION": f"redis://127.0.0.1:{sys.argv[1]}/0",
}})
django.setup()

from django.core.cache import cache

cache.set("cart", {"seats": [7, 8]}, timeout=500)
assert cache.get("cart") == {"seats": [7, 8]}
assert not cache.add("cart", "theirs")
assert 0 < cache.ttl("cart") <= 500
assert cache.touch("cart", 900) and cache.persist("cart")

# Its increment is a script.
cache.set("views", 1)
assert cache.incr("views", 2) == 3 and cache.decr("views") == 2

with cache.lock("seat:7", timeout=500):
    assert not cache.lock("seat:7").acquire(blocking=False)
assert cache.lock("seat:7").acquire(blocking=False)

# set_many is a transaction.
cache.set_many({"{ann}name": "Ann", "{ann}city": "Oslo"})
assert cache.get_many(["{ann}name", "views", "nobody"]) == {"{ann}name": "Ann", "views": 2}
prices = {f"price:{seat}": seat for seat in range(2000)}
cache.set_many(prices, timeout=500)
assert cache.get_many(list(prices)) == prices and 0 < cache.ttl("price:7") <= 500
assert cache.delete_pattern("price:*", itersize=1000) == 2000

assert sorted(cache.keys("*ann*")) == ["{ann}city", "{ann}name"]
cache.delete_many(["cart", "views"])
assert cache.get("cart") is None
print("done")
