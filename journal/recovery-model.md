# Checking the recovery, fence and trim rules in Spin

## The problem

A node may return on an old disk that looks valid, and nobody tells it. The published protocols for this have lost data
before, and ours adds a second path, the all-member election, so that a power cut needs no operator. That rule had only
been reasoned about. The models came in `cd5e3d7`; `models/README.md` describes them.

## Results

No real rule broke. All searches were exhaustive, with Spin 6.5.2. Times are from a busy 32-core machine and are rough.

| Model | Bounds | States | Time |
| --- | --- | --- | --- |
| Recovery | 3 nodes, 2 campaigns, 4 entries | 836,982 | 7 s |
| | 3 nodes, 2 campaigns, 3 entries, reboots too | 3,647,168 | 20 s |
| | 3 nodes, 3 campaigns, 3 entries | 10,478,708 | 46 s |
| | 3 nodes, 3 campaigns, 4 entries (`--deep`) | 46,753,036 | 234 s |
| | 5 nodes, 2 campaigns, 2 entries | 3,558,628 | 26 s |
| | 5 nodes, 2 campaigns, 3 entries (`--deep`) | 39,612,754 | 344 s |
| Fence, built-in bus | 3 terms, 3 messages, 2 retries | 4,269,115 | 8 s |
| Fence, Kafka | the same | 2,139,616 | 5 s |
| Trim | 3 nodes, 3 messages, margin 1 | 9,339,524 | 48 s |

Three nodes with 3 campaigns, 3 entries *and* reboots did not finish: it was stopped at 17 GB after 14 minutes, with no
violation so far. Five nodes with 3 campaigns were not tried. That is the weakest spot, since the search for one
counterexample below took a million states even on three nodes.

## What each part of the rule is for

These are the shortest counterexamples, from `models/check --trace`.

| Weakening | States searched | Counterexample |
| --- | --- | --- |
| Votes after a rollback | 520; 12,266 | A wins term 1, loses its disk, and elects B in term 1 as well. If A had committed an entry first, B leads without it |
| Readmission on catching up | 189,608 | A leads term 1. B wins term 2 with C, and loses its disk. B catches up with A, which has heard nothing, and the two commit an entry in term 1 that term 2's leader never held |
| All-member election in one round | 927 | A wins term 1 with B, loses its disk and stands for term 1 again. B has voted for A in that term, so it agrees, and the term has two logs |
| Pre-vote allowed for the voter's own term | 3,765 | The same, through both rounds |
| Two rounds without the incarnation check | 995,229 | B pre-votes for A's all-member term 1, then wins term 2 with C, which has already voted for A. B loses its disk and casts the last vote for A. A and B commit in term 1, behind term 2 |
| No fence | 45 | Term 2 has its tail, and the receiver still takes ID 1 from term 1 |
| Tail read before the fence | 51; 148 | Term 1 appends between term 2's read and its fence. The built-in bus would refuse the stale append; Kafka stores ID 1 twice |
| Kafka without confirming leadership | 112 | Term 1 fences late, which displaces term 2, and publishes |
| Trimming to what was published | 5,891 | ID 1 is trimmed before anyone consumes it, and the bus then loses it |
| Snapshot valid before the buffer is synced | 289 | Two nodes drop their logs with ID 1 only in memory |
| The same for an installed snapshot | 800 | One node installs a snapshot without the messages, while another's copy is damaged |

## Choices and wrong guesses

- **No message queues.** Old appends are read from a record of every past leader's log, and replies count at once. That
  gives unlimited delay and repetition with no bound on messages in flight. A version with channels was not built.
- **Sorting the nodes after each step** stands in for the symmetry reduction that Spin lacks. It is why no field may name
  a node.
- We expected the incarnation check to matter only on five nodes. Spin broke the rule without it on three.
- We took the pre-vote for a liveness device. In the all-member election it is a safety rule, and its term check must be
  strict, although the real vote may be repeated for the same candidate.
- The first Kafka model broke under the real rule. The fault was the model's: it let a producer's later record through
  after an earlier one had been dropped, which Kafka's sequence numbers prevent.
