# Keyspace events, and who announces an expiry

## The problem

Applications release a seat when they hear `expired` for its hold. They need that event within a moment of the deadline, though nobody reads the key, and never for a hold that was paid.
In the pool nothing happens at a deadline. An expired key is deleted later: by a reader, by any write to its bucket, or by the mender's patrol.

## Options

Only the last was built. The others were ruled out by reading the code.

| who announces | why not |
|---|---|
| whoever commits the delete | This was the first plan. But a neighbour's write and the patrol drop an entry by its fingerprint, and never read its name. Programs that use the library have no links either. |
| the writer's gateway, by a timer | Its death loses the events of all its holds, and no subscriber can tell. When its timer finds the key absent, it cannot tell an expiry from another gateway's `DEL`. |
| **the subscriber's gateway, by a timer** | Each gateway with such a subscriber keeps every timer, and reads every key twice. In return the timers live exactly as long as the connection that needs them. |

A writer sends the future `expired` message at once, marked with what it did to the deadline. So it is routed and acknowledged like any message, and a lost one closes the subscriber.
The follower reads the key 200 ms before the deadline, which catches the library's deletes, and 30 ms after it. Keys from before the subscription are found by a scan.

## A command's events

Each command could send its own, as in Redis, which means a line in each of some hundred functions. Instead `Request::apply` sees which keys a command has changed, and one table names the event.
On 59 commands the events equalled those of Redis 7.0.15. Valkey 9.1 differs in one: it calls `EXPIRE` with a past deadline an expiry, where Redis says `del`.

## The setting

It stands on the gateways' cards. At first its `CONFIG SET` waited only for the cards that beat, so [a gateway that came back wrote without events](bugs/a-gateway-writes-by-an-old-setting-of-events.md). Only the last of these cures was built.

| cure | why not |
|---|---|
| A key with a lease, like the users | Every write of every pool would need that one key's boxes. |
| Refuse writes until the cards are read | Every write would need most of the panel, also where events are never used. A network that is too slow for the roster would stop all writes. |
| `CONFIG SET` fails while a gateway is missing | It cannot tell one that is cut off from one that is dead, so it would fail for ever. |
| Write at once, and close the subscribers on finding a newer setting | Each start of a gateway without the flag would close them all. And they get later messages before they are closed. |
| **Wait briefly for the cards, and else write and own up** | It leaves that last flaw, but only where a gateway takes writes while it cannot read the cards, and the setting changes just then. |

The first plan waited for three beats after each start or gap, which is what it takes to tell the living from the dead. One is enough if no strange pulse has come and no known gateway is missing.

## What it costs

While events are on, `SET`, `DEL` and `INCR` lose their own calls and become updates, because only a draft knows what a key was before. That was not timed. While they are off, a write reads one more word.
