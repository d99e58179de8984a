# With a file from before a restore, `bust` undid a lost trade a second time

Found by a model that tested the operator's tools. A lossy restore had undone a trade. From a machine whose cluster file still had the old generation, `bust` and `POST /v1/busts` both succeeded, and moved funds for a trade that no balance had. `verify` passed.

**Cause.** Only the caller compared the trade's generation with the present one, and it took that from its own file. The group asked only whether it had settled that far, which is true of every lost result once the new generation has one.

**Fix.** Under rules 6 the buyer's group refuses a trade of another generation than its own. The command also fails if a node shows that its file has missed a restore, since with such a file it would refuse every new trade for the wrong reason.
That check covers the time of an upgrade too.

**Tests.** `BustsTest.aTradeFromBeforeARestoreIsNotBustedWhateverTheCallerBelieves`, and `FileFromBeforeARestoreTest`.

**Cost.** One `status` for each bust, which it had before for another purpose.
