# While one group was down, the API hung for the others (links-3)

**Found by** a model that tested the clients and connectors.

**How it showed.** matching-2 was down and 20 callers polled its book. Calls for a healthy book, and even `/v1/instruments`, took 8 to 10 s. A lost order-management group did the same to the other's accounts.

**Cause.** The calls that waited for the lost group held all twelve threads.

**Fix.** Calls for a book or an account have threads and a queue for each group. The group is taken from what the API has already learnt, so choosing waits for nothing, and a wrong choice costs only time. A semaphore keeps the limit on calls to the ledgers, which the one pool used to give.

**Test.** `ApiOutageTest`.

**Cost.** Up to twelve more threads for each matching group, and twice that for each order-management group.

**Limit.** Until the API has served one account of a group, that group's calls share their threads with those of unknown accounts. Calls for history that wait after their key is checked still share the twelve turns at the ledgers, and back-office calls share one pool.

**Not chosen.** Failing at once after a first timeout would leave the first stall, and would guess from a silence.
