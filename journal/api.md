# The HTTP API

## Where it runs

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| In a gateway | Its collections and compilations are on the order's path |
| In a ledger, beside the daybook | It would put a public port on the process that holds the trim and a copy of the record |
| In a feed | A feed is for people with no key, and this moves money |
| **A process of its own, which is a client like any other** | With a read key it cannot take more than one key's share, or the ledgers' thread for rebuilds. Changes are made with the caller's key, so order management checks it and the audit trail names it |

The server for metrics was not reused. It closes each connection after one request, and drops the oldest when it is full, which suits probes and not a public port.

## Revocations

Other processes follow the revoked keys twice a second, and `revoke` waits 2 s for them. It does not wait for a trader's key, which only the log used to check. So the API asks at every call, for
what the list has gained since. Calls that wait together share a query.

## Paging

A cursor has to mean the same at every ledger, so it cannot be an offset in a volume. A trade's ID alone does not say where to look, since an account's fills of several matching groups are in no order of IDs. So it is a
minute, cut as days are, and the name of the last entry, which is looked for from there.

`StatementOrderTest` polls one account under wrong clocks, and failed at once in six of six runs. An entry dated a year ahead had raised the minute, a closing had then overruled that date, and the cursor
pointed beyond its entry. A page now leaves out any date in its own future, so an entry's minute can only rise and a cursor is always early enough.

A model that tested two groups on real processes then found pages that left out the latest fills and said that there were no more. A closing was asked for only if the page was empty, and a
caller that never sent `after` never got an empty one. Now any page that leaves something out asks, and never says that it is the last.

## Candles

They could have been a section of each volume of the daybook, but then every venue would pay for them on every ledger. The API adds them up itself, from the ledgers' rows: the bus would need a registered consumer,
which holds the trim whenever the API is down. Opens and closes go by result ID, because several groups publish one instrument's trades.

## Not built

Closed orders need a record of requests, which there is not. Pages go forwards only.
