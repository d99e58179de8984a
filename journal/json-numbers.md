# JSON numbers past 2^53

A generation's numbers start at (generation - 1) x 2^48, so from generation 33 JavaScript rounds report numbers, stream
IDs and sequences. The shipped example then stopped at its first report. Generation 33 is reached only by a restore,
which is the worst moment for every firm's client to need a change.

| Option | Against |
| --- | --- |
| Strings always, or from 2^53 on | Breaks every client that adds 1, also those in languages with 64-bit numbers, which worked |
| Strings if the logon asks | Leaves every existing JavaScript client broken |
| Smaller ranges for late generations | IDs that 0.1.0 has published would change their generation |
| **The numbers modulo a constant below 2^53** | A logon's cursor has to be unfolded, and the whole value needs a second field |

Only the last was built. 0.1.0's example runs unchanged in generations 33, 34 and 256.

The modulus must not be 2^53: generation 33 would then count 1, 2, 3 like generation 1, and a cursor from before the
restore would be taken for a current one. The first choice, 2^53 - 2^45, failed the test of all pairs, since generation
256 starts at exactly 8 of its laps. 2^53 - 2^44 has the odd factor 511, which is above the last generation.

Unfolding in the gateway alone was not enough. After a restore, order management compares the logon's cursor with the
backup's last report, to decide whether the account's numbers must leap. A folded cursor would always look safe, and a
lost report's number would be used again. So it unfolds too.
