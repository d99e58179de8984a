# After a forced admission of oms-1, one number named two instruments

Found by a model that tested the operator's tools. The survivor lacked a listing that `oms-2` had. `change-tick` took its number, and one trade was settled in different assets on its two sides.

**Cause.** `oms-1` numbers listings alone, and the copy to the other groups compared only numbers.

**Fix.** Once the versions of its settings [have leapt](bug-admin-4-lost-fees-stayed-in-oms-2.md), `setup`, `add-asset`, `add-instrument` and `change-tick` first give `oms-1` the assets, listings and delistings that only others have.
The copy also sends a listing that differs, so the other group refuses it aloud, as in 0.5.0.

| Other option | Why not |
| --- | --- |
| Refuse the survivor | It leaves a restore, which loses more |
| Have `force-admission` give them back | It may end, or die, before the group has a leader |
| Only refuse the copy | By then `oms-1` trades the instrument |

**Cost.** After a forced admission or a restore, those commands need every group before they change anything. They already failed without one, but only after changing `oms-1`.
Under rules 5 there are no versions, so there is only the refused copy; `change-tick` needs rules 6.

**Tests.** `InterruptedCommandsTest.aNumberThat*`, `aLost*` and `anotherListing*`.
