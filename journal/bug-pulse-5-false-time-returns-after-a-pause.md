# pulse-5: a trade was dated an hour ahead after the clocks had been set right

**Fixed.** Found on real processes by a model that tested the fixes to the core.

**How it showed.** In a quiet market, matching's clocks were an hour ahead for 3 s. Five seconds after their correction, the whole group was paused for 5 s while an order arrived. Its trade had the false hour.

**Cause.** A member forgets its peers' clocks after 3 s, and then went by the log's last entry. That was from the jump, since nothing is logged at a correction.

**Fix.** Without most clocks, a member goes by its later evidence: the last entry, or the time that a majority has given since.

**Cost.** If most clocks go wrong in a quiet group and are corrected during such a pause, its first entries now have the wrong time, as they would in a busy group.

**Test.** `WallClockTest.aCorrectionThatNoEntryShowsOutlastsAPauseOfTheWholeGroup`, and a planted bug that takes the fix out.
