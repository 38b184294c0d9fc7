import sys
from concurrent.futures import ThreadPoolExecutor

import limits

storage = limits.storage.storage_from_string(f"redis://127.0.0.1:{sys.argv[1]}")
assert storage.check()
# No window ends during the test.
limit = limits.parse("50/year")

for strategy in [
    limits.strategies.FixedWindowRateLimiter,
    limits.strategies.SlidingWindowCounterRateLimiter,
    limits.strategies.MovingWindowRateLimiter,
]:
    limiter, user = strategy(storage), strategy.__name__
    with ThreadPoolExecutor(8) as threads:
        assert sum(threads.map(lambda _: limiter.hit(limit, user), range(200))) == 50
    assert limiter.get_window_stats(limit, user).remaining == 0
    limiter.clear(limit, user)
    assert limiter.test(limit, user)

print("done")
