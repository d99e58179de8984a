# S3: a former leader closed a healthy venue

Found by a model that tested the core of 0.3.0.

**How it showed.** A node led while a budget was at 80%, and led again long after it was freed. With the bus down, it refused 20 orders of 20. Another
model showed the other half: a fresh leader reopened a full venue while matching was away, and a stream reached 122% of its budget.

**Cause.** A publisher kept what its receiver had last said, across terms, and began with "no pressure". The valve logged either at once.

**Fix.** A pressure is unknown from the start of a term until the first tail. Meanwhile the valve may raise the logged level, on what it does know, but
never lowers it below the level that it found. Resetting it to "none", the suggested fix, is the second half of the bug. The first fix never lowered it at all, so a
disk that was short for a moment closed the venue until the bus was back. A model that read the fix suspected that, and the simulator confirmed it.

The room for refusals on full disks was also a figure of each node, so every new leader took another 16 MiB. The new leader of a full venue now starts with none.
It gets it back when the disks have room and it has heard its receivers, or after a second, so that a venue which is full for another reason still refuses openly.

**What is left.** A fresh leader of matching reports only its own pressure until it has heard the bus. It holds the same untrimmed results, so only the disks of the bus are missed, for that moment.

**Cost.** A venue that was closed when its leader changed stays so until the bus answers.

**Tests.** `PressureTest`. `SharesTest.refusalsTakeABoundedPartOfFullDisks` has the case back that 6b257c2 steered round, and one with a crash.
