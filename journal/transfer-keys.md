# Transfer keys: once, for good, in bounded memory

A group refused every transfer after its 10 millionth key, and kept an audit entry for each without any limit. A key is any
text, so it says nothing of its age.

| Option | What happens when memory is full |
| --- | --- |
| Forget the oldest | A late retry is paid twice |
| Require a time with each key, and refuse old ones | Exact, but every existing script stops on that day. A time filled in by the command is new on each retry, and pays twice |
| Move the oldest to a Bloom filter, and refuse what it may hold | Never pays twice, and needs nothing of the sender. New keys are refused more and more often |
| **The filter, and an optional time that skips it** | Chosen. Old scripts go on for many millions more, and those that give a time for good |

All keys enter the filter, with a time or without, so a retry that omits the time is still caught. One that gave a later time
was not, so rules 5 moved the time [into the key](bug-o23-later-time-paid-twice.md).

One state machine was sent single deposits under distinct keys, 10 ms of log time apart, every tenth with a time. So the
last two options ran side by side. Refusals among the latest 1.8 million keys without a time, and 200,000 with one:

| Transfers so far | 48 MB, without | 48 MB, with | 300 MB, either |
| --- | --- | --- | --- |
| 4 million | 0 | 0 | 0 |
| 6 million | 24 | 0 | 0 |
| 10 million | 1,010 | 0 | 0 |
| 14 million | 8,666 | 0 | 0 |
| 24 million | 127,415 | 0 | Not run |

Every 9,973rd key was sent again at each 2 million, and none was applied. Memory stayed at 36 and 225 MB. The same 48 MB as
an exact table would have stopped for good at 750,000 keys.

The filter's blocks are allocated as keys reach them. One array would be zeroed in a single entry, up to 1.7 GB. A chain of
small filters could grow with the memory, but its mistakes add up over the chain: by the formula, 1.3% for twenty filters at
16 bits a key, against 0.06% for one.

At first `capacity` showed the bytes of all records. Keys and the audit trail are full in normal use, which read 75%, while
revocations could be refused at 10%. It now shows only what cannot make room.

## One key in several groups

Each group had its own keys, so one ID sent for accounts of two groups was paid in both.

| Option | Why not, or why |
| --- | --- |
| A hash of the key picks the group that keeps it | Adding a group moves keys, and those already paid are in the wrong place |
| The first group keeps all keys | It does not know those that other groups have already paid |
| Ask the other groups first | Two senders at once both find nothing |
| Use the key up in every other group, then pay | Our first fix. Only the sender saw to it, so `OmsClient.change` still paid in each group. And two racing senders could each use the key up where the other would pay, so that neither was paid |
| The payer's leader asks the other groups | Old programs would go on working with several groups. But these groups have no links to each other, and a node would need an operator's rights in them. Not built |
| **Reserve it in the lower groups, check it in the higher, and have the payer demand both** | Chosen |

A transfer of no movements clears a key, and the paying call names the groups that have cleared it. Between any two groups the
lower one decides: its table has the key either as paid or as reserved. So exactly one of two racing senders wins.

We expected that every group would have to be told of a new one before that could pay. But a group's own number says which are
lower, so a new group is safe from its first entry. The higher groups matter only for keys that they paid under earlier rules, or whose
reservation a restore has lost. For those, each leader logs the number of groups in its file, along with the members' memory.

The payer takes the call's word for which groups have cleared the key. Only `OmsClient.transfer` fills that in, and no `OmsChange`
can. Signed proofs would stop an admin key from forging the call, but that key can deposit anything under a new ID, and groups
on earlier rules could give none. A refusal for want of clearing leaves the key free, so the same ID can be sent again rightly.

The price is that the first group holds every key, and that a transfer needs all groups to answer.

A full disk refuses transfers, and advises a new key. From a group that only reserves the key, that advice could have doubled a
transfer which was paid before the group was added. So a reservation writes to no stream, and no pressure refuses it.

## Keys that lost their characters

Under `LANG=C`, Java turns each non-ASCII byte of an argument into U+FFFD, so `Überweisung-ä` and `Überweisung-ö` were one key.
Mending the launcher alone would have paid each such transfer again on its first retry, under its true spelling. So a new key
is also looked up as 0.1.0 would have garbled it. A match with the same movements is refused rather than answered "already
done", because it may be the other transfer, which 0.1.0 never paid.
