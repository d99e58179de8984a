# JN-2: old disks that were put back twice elected a leader

**Fixed until a reboot.** Found on real processes by a model that [tested the answers](trial-answers.md#a-disk-that-is-put-back-twice). The leader lacked a confirmed deposit.

**Cause.** A start that found its disk behind its witness noted the loss on that disk, and cleared the witness. The next old disk erased the note, and that start looked like one after a reboot.

**Fix.** The start retires the promise instead. It lies at another offset of the scratchpad, so it admits no disk, not even under an earlier release. But any disk that lacks it has still lost data. The next admission replaces it.
A mere mark of the loss would have condemned the true disks too, should they turn up after the wrong ones.

**Left.** A reboot clears the witness. If every disk of a group is then old, nothing on its hosts can show that, which is outside the fault model.

**Test.** `RecoveryTest.oldDisksElectNobodyHoweverOftenTheyArePutBackAndTheTrueOnesStillDo`.
