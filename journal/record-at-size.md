# `verify` and long statements, at size

## The problem

With 71 million trades, `verify` took 298 s with one thread full on each ledger, and a statement of 350,000 trades took 19 s. The aims were 40 s and 3 s.

The figures here are from one SQLite ledger with 10 million trades of 60 accounts, on a machine with a load average over 40. So trust the processor times and the ratios.

## `verify`

Of a ledger's 2.9 us a row, half is SQLite's step, with the condition that each value is exact, and half is 16 calls through JDBC.

| Option | Outcome |
| --- | --- |
| **Ranges of 131,072 IDs on up to 12 threads, each with its own connection** | 33.7 s became 15.7 on four crowded cores, for the same processor time. PostgreSQL gets 4 threads, as its connections are scarcer |
| **A span of 4,096 rows as one JSON text, on SQLite** | Half the processor time: see below |
| Trusting what the mender has lately read | No. `verify` is there to read the rows now |

The count of rows used to be one query over the whole table, and so one long transaction. Each range now counts its own.

### One text for a span

Processor time for a row, in ns, on a crowded host. The first six are three runs of a bare JDBC program on 400,000 rows.

| Reading | Runs |
| --- | --- |
| A call for each value, and the condition that each is exact | 2,693; 2,359; 2,542 |
| The same without SQLite's mutex | 2,341; 2,199; 2,184 |
| Without the condition | 1,849; 1,769; 1,942 |
| `json_array` for each row | 1,763; 1,590; 1,813 |
| `jsonb_array` for each row | 2,346; 2,428; 2,286 |
| **`group_concat` of those arrays** | 1,443; 1,206; 1,206 |
| The ledger's own reading and encoding, before | 3,496; 3,191; 2,992 |
| **The same now,** by turns with that, with the same checksum | 1,801; 1,445; 1,643 |

We had expected the binary form to win. `concat_ws` was as quick as JSON, but leaves out a null, and cannot tell text from a number. JSON spells each value's type, so it needs no condition.
The text is believed only up to the first row that is not all whole numbers in range and in order. The old query takes over there, so it still judges all damage, and reads 0.1.0's rows, which have nulls.
One thing is weaker: a BLOB that somebody has forged to be the JSONB of the right number reads as that number.

## A statement

We expected the daybook's reads, an account's events being far apart. They were under a tenth. Of the command's own thread:

| Share | What | Now |
| --- | --- | --- |
| 49% | Beyond 200,000 entries, each went through a temporary SQLite table of 11 columns, and back | A holding's entries are encoded end to end, at about 45 bytes each. So a million stay in memory, and beyond that a row holds a whole run |
| 21% | Four patterns on each CSV field | A loop passes the fields that have nothing to escape |
| 18% | Other spelling: times, amounts, references | 8,192 lines at a time, on all cores |

| 336,000 trades, 673,000 lines, the same bytes | Before | The first two | All three |
| --- | --- | --- | --- |
| On four crowded cores, s | 14.8 | 7.0 | 5.1, 5.2 |
| On 32 crowded cores, s | 9.9 | | 3.7 |
| Processor time, s, of which compiling is 6 to 7 | 20.2 | 11.6 | 10.6 |

## Against the aims

One cluster with three SQLite ledgers made 20.1 million trades, on 10 cores of an AMD EPYC beside another job. The host withheld 65 s in all.

| | Took | Aim |
| --- | --- | --- |
| `verify` | 22.3 and 21.2 s | 40 s for 70 million. At this rate those take 75 s on 10 cores, as three ledgers share them. With one text for a span, that should be about 40 s. **It was not run at that size, on 32 cores, or as a whole since that change** |
| A statement of 629,000 lines, about 315,000 trades | 3.6, 3.3 and 3.3 s | 3 s for 350,000. **Missed narrowly.** |
