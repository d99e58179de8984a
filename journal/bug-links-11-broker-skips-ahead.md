# After `overloaded`, a Java broker's account got `skips_ahead` for good (links-11)

**Found by** a model that tested the clients and connectors.

**How it showed.** A broker 50 ms away sent 100 orders a second for a new account while `resend_windows` was full. Once there was room, every order got `skips_ahead`.

**Cause.** A request that finds no room uses no number. The client took its numbers back only if the refused request was the account's newest, which under a steady flow it never is.

**Fix.** When request 1 finds no room, no later request of the account can take effect: the group takes a connection's requests in order, and earlier connections are fenced. So the client gives them all that answer at once, and counts from 1 again. It ignores their own answers, which say that the account has used no number.

**Test.** `BrokerSessionsTest.aBusyAccountThatFoundNoRoomTradesOnceThereIsSome`, which compares the answers with the orders that rest.

**Cost.** One more look-up in a hash table for each request that a Java broker sends.

**Not chosen.** Holding new requests until the old ones are answered would hold up the other accounts, which share the queue. Sending the later requests again under new numbers would change numbers that the program already has.

**What failed.** The test first made room after 50 orders. With one seed the gateway crashed before any refusal had come, so there was none. It now waits for a refusal.
