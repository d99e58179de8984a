# manuals-6: a restart in another time namespace moved the date

Found on real processes by a model that compared the system with its dependencies' manuals.

**How it showed.** A group restarted with the same witness, in a namespace whose monotonic clock was two days ahead. So was its date then, and a resting order expired.

**Cause.** The date and the tick are kept as offsets from the monotonic clock, and nothing named that clock.

**Fix.** The witness's file names the namespace's offsets. A replica that finds others drops both times, as after a reboot, and keeps its promises.
Correcting them by the difference would be wrong for a container that was restored from a checkpoint, whose offsets are chosen to hide the time that has passed.

**Test.** `ScratchpadClockTest`.
