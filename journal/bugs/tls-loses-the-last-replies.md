# Over TLS the end of a connection lost replies

**How it showed.** A client sent 40 increments and `QUIT`, went on sending, and read late. All 40 were applied, and 15 answered. Without TLS all were answered.

**Cause.** [An ending](a-closing-gateway-drops-replies.md) asks the kernel whether all replies have been acknowledged. It asked by the number that the socket had in the lobby.
A TLS stream moves to its thread's event loop by a duplicate of its socket, and the original is closed. So the question went to a closed descriptor, which reads as "all delivered", or to another client's.

| option | verdict |
|---|---|
| Take the number after the move | It mends this case. The next change to a stream's life could break it again, in silence. |
| Keep a second descriptor for the questions | Each client would take two open files. |
| Share one owned socket between the stream and whoever asks (kept) | No number is kept anywhere. It costs 40 lines, since tokio reads and writes only through an exclusive reference. |

The shared socket also lets other threads [look for a client's close](../given-up-writes.md).

**Why no test saw it.** All tests of endings used plain TCP. `with_and_without_tls!` now makes two tests of each. The four in `gateway::endings` failed over TLS before the change.
