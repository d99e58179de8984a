# yonder-2: a keeper over its budget never fetched again

**Fixed.** Found on real processes by a model that tested the standby site. After one matching group had been away for long, or the standby's ledger had been unavailable, no withdrawal was confirmed again.

**Cause.** While any log or stream was over the budget, the keeper asked no group for anything, not even the one that the others waited for. Files go only at a checkpoint, and that came only after more log.

**Fix.** A group is held back only for what fetching its log cannot cure: entries of its own that are unapplied, or output of its own that the serving site has trimmed and the keeper still needs.
A checkpoint is also taken when it would free files of a stream that is over the budget.

Counting a stream's whole size would have left a third way. With a consumer near the serving site's budget, only a trim that is further on in the log lets the files go.

**Cost.** If a consumer and the standby's ledger are both a whole budget behind, a stream takes twice the budget at the keeper.

**Test.** `CopyBudgetTest`.
