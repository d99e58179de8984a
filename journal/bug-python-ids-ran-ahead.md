# The Python client dated its IDs ahead

Found by a model that tested the Python client on a real cluster. It was never released.

**How it showed.** After 4,000 calls of `new_id()`, an order with `valid_ms=500` that was sent 2 s after its ID was made entered the book. Without the burst it was refused as `expired`.
After 10,000 more, every request was `too_early` for 6 s, and so was `cancel_all`.

**Cause.** `uuid6.uuid7` keeps its IDs in order by adding a millisecond to the last one's date, whenever the clock has not passed that. So a process that makes over 1,000 IDs a second, for all its accounts together,
runs ever further ahead. The venue counts a deadline from that date.

**Fix.** The client puts the clock's reading and random bits together itself, and no longer needs uuid6. The venue asks for no order among IDs.
Python's own `uuid7` came only in 3.14.

**Test.** `test_a_burst_of_ids_is_not_dated_ahead`, which was 10 s ahead before.
