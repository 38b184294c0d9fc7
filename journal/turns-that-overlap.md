# Turns that overlap

**Problem.** Cluster gateways did a third of the bare verbs on the sale, with their links under a third full. A connection ran one turn at a time, and each turn waited for its slowest write. So a get took as long as a put.

All figures are of `onsale-holds` with `--order key` and 100,000 keys: 64 servers with 128 calls in flight each, 12 gateways of one thread and 12 boxes, behind links capped at 12.5 MB/s, with round trips of 20 ms.
They ran for 3 + 6 s on 12 cores of a quiet EPYC guest, from one build with switches (commit 4f3cbd8d). That build also had the first changes to the library's gets. The bare verbs did 62.2 thousand calls a second. No answer was wrong.

## The limit

The loop is closed, so the rate is 8,192 calls over their mean time, and three quarters of the bare verbs need a mean of 176 ms. The client's own round trip takes 20 of those.
Replies leave in order, so a get waits for every write before it on its connection. A cold write takes five round trips, and so nothing on a busy connection can be much quicker than 110 ms.
On a hot tag a connection's commands also wait for each other, since they must keep their order. That is where the calls of a closed loop pile up.

## What each change gains

Each row adds one change to the row before. Times are a command's means inside the gateways, in the first run.

| | thousands a second | waits for its tag, ms | runs | waits for earlier replies |
|---|---|---|---|---|
| one turn at a time | 19.2, 19.0 | not seen: it lies in the socket | 125 | 98 |
| **turns overlap** | 23.6, 24.6 | 39 | 122 | 149 |
| several frames in flight on a link, spaced an eighth of a round trip apart | 35.9, 33.0 | 23 | 74 | 85 |
| **a fold's SETs are one put** | 37.0, 38.1 | 23 | 74 | 84 |
| **a batch's puts run last** | 45.1, 45.9 | 19 | 66 | 59 |
| no window at all in place of the spacing. A home now sends [every 2 ms](scale-window.md#a-gateway-that-keeps-few-boxes-busy) | **46.8, 47.2** | 19 | 62 | 53 |
| *spaced a sixteenth apart* | 47.0, 49.3 | 18 | 64 | 53 |
| *spaced a quarter apart* | 43.5, 43.8 | 19 | 69 | 57 |
| *spaced an eighth apart, and puts last, but folds as updates* | 36.0, 38.2 | 24 | 73 | 90 |

That is 0.75 and 0.76 of the bare verbs, and no call failed in any of these runs. The rows from the fifth on also had a switch that was not kept ([below](#tried-in-vain)).

- **Overlap by itself gains a quarter.** A link of a large pool had one frame in flight. A turn's verbs leave together, so that had cost little. Now each verb waited half a round trip for the next frame, and a cold write took 181 to 224 ms in place of 167.
- **The two changes for hot keys work only together.** A call that finds a deadline which its own step has set makes that step take a [guard](../crates/client/src/guard.rs), and readers then wait or write too.
  Puts ran first, so any conditional write or delete in their batch did that. And a fold of `GET`, `SET ... PX`, `GET` was an update, which did it to the next fold.

## How turns overlap

| option | verdict |
|---|---|
| A larger share of the thread's window for each turn | An earlier try gained a fifth with 400 clients, and calls failed. A turn still waits for its slowest write. |
| Folds run on beside the connection's loop | Each rule for a pause, a stop, an eviction or a change of rights would have to allow for calls that are under way. |
| A loop of its own that begins folds only while all is usual (kept) | Anything else ends it, once its folds have ended. The connection's loop takes all of it for one turn, and is as it was. |

Each fold has its own deadline and its own charges for memory. A thread now limits the folds that run, and not the commands that wait for an earlier reply.
A connection that tracks keys, has subscribed or takes no replies keeps to one turn at a time, as do [Ruby's clients](bugs/a-read-beside-a-write-outlasts-its-client.md). So does one whose client has closed, or whose last fold has failed.

## With 400 clients

Each has 64 calls in flight, on 4 gateways, with links of 100 MB/s. The bare verbs could not be run in this shape.

| | thousands a second | failed calls |
|---|---|---|
| one turn at a time | 32.0, 32.4 | 19, 0 |
| all changes, frames spaced an eighth apart | 61.6, 60.2 | 19, 215 |
| the same with four times the thread's window | 58.2, 54.5 | 0, 1,783 |

A trace of the hottest bucket showed why calls failed. Most of its batches found no room, up to five times in a row, and each time began again with a look.
A lease held at most a thousandth of its box, which was 244 KB here, and a gateway used that up before its refill had come.
On a busy machine, boxes of four times the size gave 68.0 thousand and no failed call, against 46.4 with 758.
A lease may now hold [eight times as much](bugs/a-busy-server-runs-out-of-room.md) of a box that has room to spare. This shape has not been run since.

## What it costs

On loopback, pipelined `GET`s under `--order key` took 8 to 21% more of the gateway's processor time, in two runs of two shapes on a busy machine. Each fold has its own books and its own future.
A lone `GET` now has a small future, and after that the same runs gave from 26% less to 16% more. That machine was too noisy to tell more. Under the default order no difference showed.

## Tried in vain

- **A fold that ends after one call,** so that its next call takes along what has come meanwhile: 35.2 and 37.8, against 37.0 and 38.1.
- **A wrong guess:** that waiting for earlier replies was a cost of its own. It only mirrors the slowest tag of the connection, and fell with that.

## What stands in the way

The gateway of the hottest key takes 300 ms for a command, and the coldest 65. There a command waits 70 ms for its tag, and a put takes 220 to 250.

- A hot bucket takes a batch at every fourth trip: a check of the clock, the swap and two copies. A batch is closed one trip before its base is committed. So a write waits for about seven trips, where a check that follows the last copy in its frame would allow four and a half.
- A connection's `GET`s before a `SET` of the same key take a call of their own. To overlap the two, the library would have to keep two calls in order.

On separate machines, a first run with only the overlap did a quarter of Valkey, and calls failed. Most of those were on one gateway, whose host took half of its time, and onto which the closed loop piled its calls ([the run](the-sale-at-full-size.md)).

Under the default order nothing has changed but the folds. Neighbouring reads already run at once there, but those that come later wait for the turn's end. Scripts on different tags still [run one after another](what-the-fixes-of-lost-writes-cost.md).
