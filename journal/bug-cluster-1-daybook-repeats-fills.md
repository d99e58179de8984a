# Reading history made a daybook repeat makers' fills (cluster-1)

Found by a model that tested the core, in a fault run, and then with no fault at all. 0.5.0 has it too.

**How it showed.** With two order-management groups and clients calling `/v1/fills`, an account that was told of 120 fills had 180 in the API and in its statement. The rows were right, and `verify` said BROKEN.
Under 0.5.0 the same load also stopped the ledger in two of our runs. The one log that we kept had an exception in a reader of the daybook.

**Cause.** A ledger's readers and its bookkeeper share an `Outline`. The lock covered changes to it, on the assumption that reading is harmless. But Agrona's collections hand every reader the same iterator.
A reader that encoded the listings cut short the bookkeeper's walk over them. The bookkeeper missed a matching group, forgot its place in that group's fills, and placed them all again.

| Option | Why not, or why |
| --- | --- |
| The bookkeeper takes the lock to read | It reads throughout a step, which can last minutes |
| Readers get an encoded copy | Each deposit would compress the set of all accounts again |
| **The outline uses only the JDK's collections** | Chosen. Reading them changes nothing |

**Daybooks that are already wrong.** The streams' checksums cannot tell them from sound ones, and a stored outline may lack listings even with one group. So volumes and catalogues now carry `Daybook.REVISION`.
A ledger writes a daybook of another revision again, and a reader passes over one, whether its ledger is stopped or still runs 0.5.0.

**Elsewhere.** We listed every Agrona collection and static object in the product, and the mutable collections and buffers of the ledger, the record of requests, the API, Kafka and monitoring.
We read those that more than one thread can reach. Each is locked, or never changes once it is shared. No tool checked that.

**Test.** In `DaybookTest`: `readersDoNotDisturbWhatTheBookkeeperKnows`, `volumesOfRelease050AreNotReadAndAreWrittenAgain` and `theDaybookOfALedgerThatStillRuns050IsNotUsed`.
On real processes, 0.5.0 sealed 36 repeated fills and kept them over a restart. Once the ledger and the API were upgraded there were none, and `verify` passed.

**Cost.** Each ledger rebuilds its daybook once. Until the first has, statements and the API's history read the whole record.
