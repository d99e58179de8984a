# Shared accounts, and orders over HTTP

## The problem

A model that tried 0.6.0 as a new exchange would found that it could not face customers. `POST /v1/orders` gave 405, a second tab threw out the first, and only FIX could find an order by its client ID.
The cause is one rule: an account's requests are numbered by one session. Every exchange would have had to build a second server that owns those sessions, with its own failover and its own memory of retries.

## The decision

**An account still has one counter with one owner, and order management can now be that owner.** So (account, request) stays an order's identity in matching, the streams and the record.

A request is known by a version 7 UUID. One invariant gives "at most once": *an ID that has been decided has a row, or its date is not above the account's floor.* Forgetting a row raises the floor, and so does calling an ID too old.
A recovery raises every floor to 5 s past its moment, the latest date that a lost entry can have taken. No clock can break the invariant, except a slow one at a recovery.

Only a row's answer is final. A refusal for want of room leaves no row, so a late copy could still trade, and the answer says so.

## Options

Only the chosen ones were built.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who numbers? | A second range of numbers beside the session's; a gateway as a hidden broker; order management | Order management. Pages of orders, mass cancels and sessions all assume that numbers rise. A gateway's memory of retries dies with it. The price is that FIX cannot trade beside a phone |
| Which IDs? | Any text, kept for a day or in a Bloom filter; dated ones | Dated. With any text, "once" needs unbounded memory, or holds only for a time and then fails silently |
| How does a request reach the desks? | A branch in `RequestNumbers`; or posing as the account's session for one request | The second. It goes through the same decoding, lookahead and desks, and a numbered request gains one test of a field in `RecordWriter` |
| One call for each account, as first designed, or for many | | Many. At 20,000 orders a second from different accounts, each would have been a log entry, and an API's key may have a tenth of the leader's time at 25 microseconds a call |
| How does the sender learn of the receipt? | The leader holds the reply; the sender reads reports; the sender asks | It asks, for up to 160 IDs every 2 ms. A held reply lets one lost matching group hold up the other requests of its call, and an API may not read reports |
| Ask by ID, or for each group's last answered place | | By ID. A place can be used again after a forced admission, and a cancel-all has several |
| Who turns decimals into ticks? | Order management; the gateway or API | The edge, which also sends a hash of the text. A retry after `change-tick` counts differently and hashes the same. So the edge may refuse only syntax |
| A closed order's totals | Join its rows in the record with the ledger's fills, as first designed; or have order management add them up | The second. A rebate depends on the taker's rate, which may be in another group's record, and a restore reuses numbers. The last result now carries the ID and the totals, so a lookup needs one row. It is passed over if its result ID is among those that a restore gave up |
| Recent lookups | The record; order management | Order management, for as long as it has the ID. Looking an order up just after placing it is the usual case, and each reading of the record's open part goes through up to a million messages |
| A full table | Refuse until rows are 2 minutes old; forget early | Forget at 15 s. That only turns a late retry's answer into `too_old`, where refusing would cut the rate to an eighth |
| While the leader's input is closed | Queue the call; reject it | Reject. The sender keeps each account's order anyway, and a queue would fill with its resends |

## Where the first design was wrong

- It let the command bypass the leader's control of input. A backup's pause, a backlog and a full disk would not have held it.
- It came before the tick. A deadline is now the tick plus what is left of `valid_ms` by the entry's date, and the entry logs its tick and term as a batch does.
- It raised floors at a recovery only. A backup from before rules 7 has no floors, and what was lost may have had those rules. So starting them in a group that was ever recovered raises the floors too.
- A row from a date that has been set back would block the queue of rows, or raise a floor into the future. It goes to the back instead.
- A leader of 0.6.0 closes a link that brings an unknown call. Gateways and APIs therefore ask for the rules first.
- The API had a replica prove the key of every call. It now keeps a trade key's proof for a minute, since order management judges revocation and retirement with each request.

## Found while testing

- `FuzzTest` sent a negative instrument, as only a broken gateway or API could. Its item did not decode, so the desk decided the previous request again. A negative serial overwrote the account's fee schedule. Neither now enters the log.
- An account's share of `note_bytes` counted 120 of the 336 bytes that each of its open orders takes. So one account could fill the table, and have every FIX order refused. A model found it by working the shares out, and a test then showed it.
- Only 268 calls could wait for what a cold API had yet to learn, so a burst of first orders got 503s.
- The API first kept its sockets on one thread. An order took that thread 42 microseconds at 10,000 a second on a crowded machine, with a flat profile: 21% in the kernel's send, 12% in the order's own code. So it now has up to four, and one submitter under a lock.

## What is left

- Lookups count busted fills, as `/v1/fills` does.
- An order that was open for long is searched part by part, 128 parts a call. Halving the range by censuses would take a few steps.
- An intruder on an API's host can now trade for shared accounts.
