# M14: a replaced host with an empty disk stood in for its successor

Found by two models that tested the first fix of [M10](bug-m10-replacement-after-a-power-cut.md). No release had it.

**How it showed.** A replaced host came back with a new disk, and was refused. At a later power cut the true member booted last. The other two elected a leader with
the old host, and logged its address. When one of them also had an old disk, accepted orders were lost.

**Cause.** A node with no leader took any empty process under a silent member's name for its replacement. That made one more lost disk of a member that was only late.

**Fix.** Nodes no longer choose a stand-in. Only the operator names one, with `members`, as for any replacement.

**Options.** Both finders suggested asking the survivor's own file, but an old file names the old host. A list of former members in the roll was written too,
and taken out: it cannot know of hosts that were replaced under 0.3.0.

**Test.** `MembersTest.butAReplacedHostWithAnEmptyDiskDoesNot`, with old files and with new.
