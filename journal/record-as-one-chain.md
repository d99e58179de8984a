# The record of requests as one chain

**The problem.** Models that tested 0.5.0 found eight ways for the record to lose rows or to pass for whole without them. Reading, sealing, copying, the retention and the backup each had their own
test for "is this part needed, and is anything missing". All of them assumed that parts never overlap and always have a time. Both fail once a ledger starts at a trim point.

**The rule.** `Chain`: each part goes on from a point, which its cut names or else is its start, and another part must reach that point under the same leader. Only IDs and leaders' marks find a hole.
Times then say which questions it concerns, and where a part has none the bound comes from its neighbours or is infinite. `Summary.holds` is the only licence to drop a part or a spool:
the same checksum at the same end, or the same leader at the shorter one's last ID. The holder is read in full first.

| Option for overlaps | Why not, or why |
| --- | --- |
| Release the stream only at cuts, so that none arises | 0.5.0 has written some, so readers need them anyway. It would also hold the trim for up to an hour |
| Cut parts at the overlap | A sealed row has no ID, and Parquet does not give the messages back. Only a spool could be cut |
| A new format, with an ID in each row and a branch in each name | Ledgers of 0.5.0 refuse such files during an upgrade, and the old files stay |
| **Keep both, and merge rows by their values when reading** | Chosen. No format or call changes. It also gives a fork's two branches a home |

**Costs.** SQL sees the rows of an overlap twice. The commands hold an overlap's rows in memory. A request whose receipt lies beyond a seam that is no cut stays `pending`, and a past book that depends on it is refused.
Two identical misnumbered requests in one millisecond, one on each side of an overlap within that millisecond, would print once.

**Wrong guesses.**

- That the survivor's branch needs a third coordinate in the file's name. Its range and times already differ, and the leaders' marks tell the branches apart.
- That a gap ends at the next part's earliest time. That may be a late result's, by matching's clock, and so earlier than lost requests. The bound is now a cut, a leader's mark or a request.
- That two parts with one end must have one checksum. The property test made both branches of a fork end alike, and `verify` called that damage.

**Test.** `RecordPropertyTest` mixes sealing, trims, elections, lost and damaged files, emptied and silent ledgers, moved days, the retention, backups, restores and forks, and compares with the list of what was sent.
It runs 8 seeds, or as many as `-Drecord.seeds` says. It was also run with 70.
