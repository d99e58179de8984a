# After a restore, a drop copy with 8015=0 showed an order that did not exist (readers-3)

**Found by** a model that tested FIX and drop copies. [The fix of fix-2](bug-fix-2-drop-copy-skips-reports.md) caused it.

**How it showed.** Order `2-3-2` was entered after a restore. The drop copy's status called it `3-2`, and its New `2-3-2`.

**Cause.** A session took the venue's generation from the report that it starts after. For a drop copy that is the one that it asks for, here 0.

**Fix.** The generation is a fact of the logon, taken from order management's answer.

**Test.** `DropCopyTest.afterARestoreAStatusHasTheOrderIdOfTheOrdersReports`.

**Cost.** None. An order from before the restore still has [two OrderIDs](bug-readers-4-two-order-ids-after-a-restore.md).
