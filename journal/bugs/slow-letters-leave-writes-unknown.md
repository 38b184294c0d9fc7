# Bug: writes were posted with less time left than letters were taking

**Found by** `few_writes_end_unknown_under_overload_on_a_very_uneven_network`, in CI: 4.03% of calls ended unknown, for a ceiling of 4%. At 815b8476 it had 3.92%, and 4.24% with other dice.
So the ceiling held by luck. Over 16 seeds the rate was 4.37%.

**Cause.** A post cannot be refused, so a write is posted only while it has one and a half times as long left as letters have lately taken. That was capped at three quarters of the timeout.
In this crowd the cap decided, and a write was posted that had no time to learn its fate.

| twelve overloaded servers, round trips of 20 ms, one frame in ten up to 200 ms late | unknown | refused | seeds |
|---|---|---|---|
| as it was | 4.03%, 4.37% | 56.8%, 55.5% | 4, 16 |
| a third of the timeout is kept for a swap, and not a quarter | 4.2% | 58% | 8 |
| the cap is seven eighths | 3.72% | 58.6% | 4 |
| **the cap is fifteen sixteenths** | 3.52%, 3.53% | 59.8%, 59.3% | 4, 16 |

The margin for swaps was our first guess, and is not kept. Some cap must stay, for only a letter shows that letters are quick again.

**Cost.** Four more calls in 100 are refused in that crowd. Where letters take under half of the timeout, nothing changes.

**What is left.** Most of those unknown outcomes are still there, and are a known issue. The test's ceiling, workload and seeds are as they were.
