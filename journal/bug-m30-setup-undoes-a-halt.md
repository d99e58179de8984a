# M30: `setup` undid a halt that ran beside it

Found by a model that read `Newcomers.copySettings`. Another showed it with real machines behind a scripted server; it was not staged on real processes.

**How it showed.** A halt reached both groups while the settings were copied. A group without accounts ended open or cancel-only. That included `oms-1` itself.

**Cause.** The first group's state was read, and then written to every group without accounts that differed. The change's condition was read just before it was sent, so it covered nothing.

**Fix.** The first group is not written to, and only a stricter state is copied. The new group is read first, and that reading is the change's condition, so `setup` fails if it is overtaken, and can be run again.
The condition alone would not do, since a halt may have reached the new group and not yet the first.

**The rest.** A `resume` or a change of the default limits could still be undone, if it reached the new group before `setup` read
that, and `oms-1` only afterwards. They now go to `oms-1` first (`Broadcast`). That alone lets a resume which waits for a slow group
undo a later halt. So for each other group it does as `setup` does: it reads that group, checks that `oms-1` still has the value, and
writes on the condition of the first reading. A `cancel-only` that eases a halt goes the same way. What `setup` copies sets only admission, so
an old reading cannot halt [matching](states-in-matching.md). The cost is that resuming needs `oms-1`.

**Tests.** The two in `NewcomersTest` that begin `aHaltOf`. They try every pair of moments at which the halt can reach the groups. The one that begins `aResumeOrALimit`
runs the copy before each call of the change, and the change before each call of the copy.
It failed when the change went to the new group first.
