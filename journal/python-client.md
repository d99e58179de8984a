# The Python client and CCXT

## The problem

With orders and streams over HTTP, a bot needs no Java. But it must still get the retry rule right: keep the ID, repeat until the answer is final, and never take "unknown" for "refused".

## What was chosen

These were decided by reasoning. No other design was built.

| Question | Chosen | Why |
| --- | --- | --- |
| Protocol | HTTP alone | A call has no session to resume, so a failover is a retry at the next URL. The price is 50 calls a second for a key, and no pushed reports |
| Libraries | urllib3, tenacity, msgspec | urllib3's own `Retry` stays with one host. msgspec checks the types while it parses, and turns the API's strings into `int` and `Decimal`. |
| Errors | `RefusedError` only if the answer is `final` | A 403 or 410 after a lost answer says nothing of the first copy. Going by the status would tell a bot to place its order again |
| Floats | Refused | `0.1 + 0.2` is no multiple of a tick |
| Blocking or asyncio | Blocking | One implementation, and a thread can wrap it |
| CCXT | A subclass of the stock `Exchange` | The ID is made before CCXT's `request`, so its own `maxRetriesOnFailure` repeats the same body |

## A wrong guess

IDs first came from the library uuid6, which keeps them in order by adding a millisecond for each one made within the same millisecond. That seemed harmless at 50 calls a second. But `new_id()` is public, and an ID's date
sets its deadline. A model that tested the client made 4,000 IDs at once, and an order that was valid for 500 ms entered 2 s late. After 14,000, every call was `too_early`.

## Tests

`PythonClientTest` builds the wheel from a copy, installs it in a new environment, and runs the example over TLS while each group's leader and then an API node are killed. On a host with a load average of 110, the longest
gap between two trades was 1.9 s, after matching's leader died (one run).

One further run, of a script, read on with the same `next` through a frozen API node, a change of tick and a restore that lost nothing. Each old trade kept its symbol and price.

The libraries come from conda-forge, since PyPI could not be reached from the build machine. So pip has checked the wheel's requirements against them, but has never downloaded them.
