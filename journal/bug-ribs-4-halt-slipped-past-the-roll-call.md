# A delayed halt slipped between a resume and its roll call (ribs-4)

**Found by** a model that tested [the fix of C4](bug-c4-j5-halt-waits-in-another-group.md).

**How it showed.** The first step of a dead `halt` reached `oms-2` just after a resume through `oms-1`. The resume succeeded, and the venue halted 12 s later.

**Cause.** The halt waited for its command, and not in the stream to matching, so the answer to the call did not travel behind it.

**Fix.** A group that is called first takes such a halt to matching. The resume then fails as overtaken.

**Test.** `InterruptedCommandsTest.aHaltThatComesBetween...`.

**Cost.** A live halt that races the call does not wait for other groups' orders, so those on their way are cancelled.
