# JN-30: a start deletes the snapshot's files that follow a missing one

Suspected by a model that read the snapshots of changes, and shown by another on a lone replica.

**Cause.** A start took every file of changes that it had not loaded for one of an earlier snapshot.

**Fix.** Those that are named for the valid snapshot are renamed to `damaged-`, and the log names them. So are all of them if `snapshot` itself is missing. They cannot keep their names, since they would seem to follow the next file that is written.

The change shifted the writes at which `aCrashOrAPowerCutAtAnyWrite...` halts, and it then failed: a start had loaded a snapshot whose rename a crash had left unsynced, and a power cut took it back. A start now syncs the folder first.

**Left.** The replica still counts as having lost data, and a group of several refills it. A lone one needs the files renamed back by hand, and a forced admission.

**Test.** `SnapshotsOfChangesTest.aStartKeepsTheFilesThatFollowAMissingOne`.
