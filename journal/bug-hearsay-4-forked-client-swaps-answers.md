# hearsay-4: after a fork, the Python client gave one process another's answer

Found on real processes by a model that tried public bug reports about other products. Of 120 orders from forked workers, 13 raised `RefusedError` and were open, and 13 returned although they had been refused.

**Cause.** The workers shared one pooled socket. And the client took any answer for its own: it never compared IDs, and a commit or a request took any JSON with status 200.

**Fix.** Two parts, since each covers what the other cannot.

- A process whose ID differs from the pool's makes a new pool. It does not clear the old one, whose lock another thread may have held at the fork. Only this protects calls without an ID, such as `balances`.
- An answer is decoded inside the attempt, to the type that the call expects. One that does not decode, or names another `client_order_id`, counts as lost, and the call is repeated. Before, a proxy's page with status 200 raised msgspec's error, which had no ID to look up.

`os.register_at_fork` lost: it needs a registry of live clients, and misses a fork that a C library makes.

`examples/trade.html` had the same hole. It stopped retrying at a proxy's 502 with a JSON body.

**Tests.** `test_calls.py`: `test_a_forked_process_...`, `test_only_the_answer_to_this_request_counts` and `test_no_other_call_takes_...`. All three failed before. The scripted server's success now echoes the request's ID, as an API's does.
