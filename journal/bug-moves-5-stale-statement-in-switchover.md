# moves-5 and desk-6: today's statement was stale with no warning

Found by a model that tested the standby site: in a switchover whose keeper was down, `statement` lacked a trade and a deposit, exited with 0 and said nothing. A model that tested the operator's tools then saw the same whenever the bus or the ledgers were down.

**Cause.** The command warned only of posted entries that it left out. It never asked order management where the streams end. The first guess, that it mistook the keeper's ledger for a stopped one, was too narrow.

**Fix.** For today, `RecordLag` first asks the replicas of order management where their trades and changes end. It gives the ledgers 5 s to post that much, and otherwise the command warns. At first it said nothing if no replica answered, which a model that tested the fix found (vault-7). It now warns whenever a group has no leader. Without that, `UnpostedEntriesTest` fails on the missing warning.

**Cost.** Today's statement takes 5 s longer while the ledgers are behind, and 2 s longer while a replica is silent.

**Tests.** `UnpostedEntriesTest`, and `InterruptedMovesTest.theStreamsAreTrimmedInASwitchover*`.
