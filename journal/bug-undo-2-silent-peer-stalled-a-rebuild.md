# undo-2: a silent peer stalls a rebuild

Found by a model that tested 0.7.0's snapshots under faults.

**How it showed.** A member that needed a snapshot returned while the third was frozen. With four matching groups, trading resumed after 38 to 51 s, where a few seconds would do.

**Cause.** The healthy peer answered most questions with "trimmed", which closes the hole. `Repairer` took that for a failure and turned to the silent peer, for each stream, with a patience that doubled each time.

**Fix.** A peer whose answer has moved the trim point past the question is asked again. Each such answer shortens a hole, so this cannot go on for ever.

**Test.** `RepairerTest`.
