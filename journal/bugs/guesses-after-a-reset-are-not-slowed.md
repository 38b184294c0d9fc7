# Wrong passwords after `RESET` were neither slowed nor counted

**Who found it.** An independent test that followed other stores' reports.

**How it showed.** A connection that had once given the password could guess at full speed, unseen by the log and the metrics.

**Cause.** Only the lobby had the queues in which checks take turns, and a connection never returns there.

**Fix.** All threads share those queues. Every `AUTH` and `HELLO` with a password goes through them, also inside a transaction, but for the one that the lobby has just checked.

**Test.** `guesses_of_a_client_take_turns_and_are_counted_like_a_strangers`.

**Cost.** A client that gives its password again waits behind the guessers at its address, and is answered `UNAVAILABLE` if that takes the whole timeout.
