# M30: `setup` undid a halt that ran beside it

Found by a model that read `Newcomers.copySettings`. Another showed it with real machines behind a scripted server; it was not staged on real processes.

**How it showed.** A halt reached both groups while the settings were copied. A group without accounts ended open or cancel-only. That included `oms-1` itself.

**Cause.** The first group's state was read, and then written to every group without accounts that differed. The change's condition was read just before it was sent, so it covered nothing.

**Fix.** The first group is not written to, and only a stricter state is copied. The new group is read first, and that reading is the change's condition, so `setup` fails if it is overtaken, and can be run again.
The condition alone would not do, since a halt may have reached the new group and not yet the first.

**Left.** By the same reasoning, a `resume` or a change of the default limits can still be undone in a group without accounts, if it has reached that group before `setup` reads it, and reaches `oms-1` only after `setup`
has read that. Closing it needs one order of such changes across groups. The last test in `NewcomersTest` shows both, and is expected to fail.

**Tests.** The two in `NewcomersTest` that begin `aHaltOf`. They try every pair of moments at which the halt can reach the groups.
