# A subscriber kept a channel that had been taken from it

**Who found it.** An independent test of clients. The other cases came from a search for the same mistake.

**How it showed.** A RESP3 subscriber sent `AUTH` again with its own password while an operator took its channel away. It stayed open, and heard every later message, 20 times in 20. The same mistake had three more forms:

- A subscriber logged in as a user with fewer channels, also by `HELLO` or inside `MULTI`, and kept its channels, patterns and shard channels.
- `UNSUBSCRIBE` handed out the messages that waited, with no look at the rights.
- A client left a pipeline waiting behind replies that it did not read. While its gateway was cut off, a key was taken from it and written. It then read on, and its `GET` returned the new value.

**Cause.** Rights were judged when something was admitted, and again only when the *login's* edition of the users was behind the gateway's. A new login has the newest edition, so what the connection held already was never judged. And a pipeline whose gateway had no fresh copy of the users ran dry by the old one.

**Fix.** Rights are judged where the effect happens.

- A message leaves a mailbox only through `Hearer::take`. That looks the user up in a fresh copy of the users after the message has come, and checks the message's channel or pattern. One that is forbidden closes the subscriber. The edition that the feed shared with the login is gone.
- A new login has no edition, so the connection's subscriptions are judged by it at once.
- No turn begins unless the copy of the users is fresh. Blocked commands and `EXEC` were checked at that point already.

**Cost.** For a subscriber with a user of its own, one look-up for each batch of messages, and one match for each run of them on one channel. While the users cannot be read, a pipeline that has been received is now refused too, where it used to run to its end. Connections of `default` pay nothing.

**Tests.** `a_subscriber_hears_only_what_its_present_login_may_hear`, `a_message_that_its_subscriber_may_not_hear_ends_the_mailbox`, and in the simulator `a_command_that_has_waited_does_not_run_by_rights_that_cannot_be_checked`, which catches the planted bug `waiting-command-runs-by-old-rights`.
