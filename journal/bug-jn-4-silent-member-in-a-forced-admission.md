# JN-4: a forced admission of matching gave a result's ID two contents

Suspected in [the trial of fills without the bus](trial-tdepth.md), and shown by a model that tested the operator's tools. An expiry lay uncommitted on a silent member of order management while matching was forced without it.
The member returned and led, and order management then settled nothing more.

**Cause.** `Witnesses` was content with a majority of a leaderless group's logs. That covers what is committed, but an uncommitted entry can still win an election.

**Fix.** Every member of a leaderless group must answer, or be named with `--lost`. One that is named must be emptied before it runs again.

**Cost.** One more flag when a host is gone for good. It replaces the edited copy of the cluster file.

**Test.** `SurvivorTest.aMajorityDoesNotSpeakForASilentMemberUntilThatIsNamedLost`.

**Changed tests.** The other cases of `SurvivorTest` left one member of each other group silent, which is now refused. They start it, or name it lost, and assert the same.
