# The upgrade test took a handover for a fault

Found by CI, on a commit whose parent had passed this test. After a rebuild of `bus-1-a`, `PreviousReleaseTest` expected `bus-1-b` to lead, and `bus-1-c` did. Both ran 0.5.0.

**Cause.** The test believed that an election timeout of 2 s keeps leaders in place. But a leader that is short of processor time for 0.75 s hands over, whatever the timeout, as the manual says.
That run's logs were not kept, so this is inferred. Eight runs of the test's first half did not show it, even with busy loops on all of their cores: an overload that slows all alike causes no handover.
A whole run on four cores then failed at the same assertion, and its leader had logged `this node is short of processor time`.

**Fix.** The test was wrong. It must prove whose snapshot a member installed, so it now hands the lead back and rebuilds again, if the leader's log says that it gave way. Any other loss of the lead still fails, as does a fifth handover.
