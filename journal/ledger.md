# The ledger: no only copy

## The problem

0.1.0 had one ledger, and the bus trimmed a trade 5 s after it was posted. Emptying that ledger's folder lost every
trade, and the ledger then held the trim for good, asking for trade 1. Three more faults had the same root, which is
that the ledger's word was taken once and never checked again:

- It read its cursor only when it had something to post. After a PostgreSQL failover on a quiet market it held 0 of 31
  trades, with a clean status.
- Its cursor belonged to whoever had a read key of that name.
- `verify` printed the last ID as the number of trades, which after a restore was 2^48 too many.

## Who releases the trim

Only the third of these was built; the others were rejected on paper.

| Option | For | Against |
| --- | --- | --- |
| A cursor for each ledger, and the bus waits for all | No ledger talks to another | One dead host fills the bus and stops the venue. And cursors only rise, so the bus still believes a ledger that has been emptied |
| One shared cursor, at what a majority holds | The least code, and 0.1.0's name stays | `status` cannot say who is behind, and a mere restart falls behind the trim and must copy |
| **A cursor each, capped by what a majority holds now. After 10 s the others move a laggard's** | A restart reads from the bus, a lost disk stops nothing | Ledgers poll each other, ten times a second |

The cap comes from asking the other ledgers, not from their cursors on the bus, and an answer counts only if the database
was read in the last 2 s. A copy is a storage, not a process: 0.1.0 told operators to point all ledgers at one database.
Comparing URLs would count `localhost` on three hosts as one and two names of one server as two, so a PostgreSQL server
is known by `pg_postmaster_start_time()`, which any role may read.

An upgraded cluster's single ledger releases nothing. That can end in cancel-only on separate hosts if the operator
ignores the note, and it is the price of never trimming an only copy. On one machine `up` adds the ledgers itself.

## What one ledger sends another

A rebuild must not copy damage, and 0.1.0 could check its rows only from ID 1 to the cursor, with one bit for an answer.

| Option | Bytes a trade in SQLite | |
| --- | --- | --- |
| Keep the blocks beside the rows | 55 + 22, by adding the sizes; not built | The rows, which are what people query, would still need their own check. Migrated rows have no blocks |
| **Encode the rows again, between checksums stored every 4,096 IDs** | 55 | The same read serves the audit, the background check, rebuilds, backups and statements |

Changes are few and varied, so there the message is stored, and the other columns are compared with it.

A migration writes marks only if the whole run of rows gives 0.1.0's stored checksum. Otherwise it cannot tell which row
is wrong, and vouches for none of that run: the rows stay, `verify` fails, and the other ledgers get a gap.

## What a trade costs

3 million generated trades into SQLite in transactions of 5,000, as the posting thread's CPU time. Three runs each, on
a machine with a load average of 40 to 60.

| | Posting, µs | Checking, µs | Bytes |
| --- | --- | --- | --- |
| 0.1.0, 9 columns | 0.72 to 0.81 | 0.46 to 0.59 | 32 |
| **15 columns, `trade_id` virtual** | 1.58 to 1.98 | 0.85 to 1.02 | 55 |
| `trade_id` left null | 1.50 to 1.61 | 0.93 | 57 |
| `trade_id` virtual, by `printf` | 1.78 to 1.84 | 0.95 | 55 |
| `trade_id` stored | 1.82 to 2.24 | 0.96 to 1.04 | 69 |

The guess was that the generated ID had doubled the cost. It had not: the five bound columns did. A repeat of the virtual
form with one more null column gave 1.88 to 2.10, so differences under 0.4 µs here are noise, and size decided. There is no
index but the key, and no running balance, as either would add a random write to every trade.

## Statements

They are worked out by the reader from the checked pieces, not by SQL in the ledger. That works when groups are placed
on different ledgers, and `verify` runs the same code, so its equality with the cluster covers the statement's sums.
The cost was a pass over all history, which [the daybook](daybook.md) has ended.

[statements.md](statements.md) has their order and the end of a day.

A maker's side can be in another group's trades stream, so an opening cannot be placed by trade IDs. It is placed by the
result IDs that its group had settled. A restore is not a special case: whatever an opening states beyond the sum of
what came before becomes an entry.

## PostgreSQL's stalls

A relay cut a ledger's batch in half and kept the connection open. The session stayed `active`, waiting for its client,
with the cursor's row locked, and the restarted ledger waited behind it.

| Option | Outcome |
| --- | --- |
| `idle_in_transaction_session_timeout` | Already set. The session is not idle |
| `transaction_timeout` | Needs PostgreSQL 17, and would also end a migration |
| TCP keepalives | A frozen process or a proxy answers them |
| **A lock timeout, and each new connection ends silent holders of a cursor** | Built. A role may end its own sessions, so it needs no grant |

The driver logs a URL that it cannot parse. Silencing its logger would not be enough: with `;` or `&` in place of `?` the
URL parses, and the server repeats the password as part of a role's or database's name. So the ledger checks the URL's
shape before the driver sees it.

## What went wrong on the way

- A rebuild first started only on "trimmed". A Kafka topic keeps a day of messages, so an emptied ledger reads it from the
  start and can meet a repair's gap in the middle, which is another error. Any refusal now turns to the other ledgers.
- The first trial on Kafka passed without copying anything, for the same reason. It needed `kestrel.keep.ms` lowered.
- Restoring a backup of 0.1.0 starts the changes stream as a new group does, and its reversals were listed as brought forward.
- The background check reported an unreachable database as damage, once for each try.
