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

## What it costs

While events are on, `SET`, `DEL` and `INCR` lose their own calls and become updates, because only a draft knows what a key was before. That was not timed. While they are off, a write reads one more word.
