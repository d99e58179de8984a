# R33: a consumer vanished after the bus had lost its tail

Found by a model's checker of clients' records, at f8c14fb, with five replicas under random faults at a load average of 200 to 400. Another model made it repeat, 3 times of 3, by slowing the bus's commits.

**How it showed.** A name was retired and registered again, and 1.3 s later every member of the bus lost the tail that had both steps. After the restart the name was registered, and a commit of ID 12,147
was confirmed. The next look, which took 2 s, found no such consumer, though nobody had retired it. From then on nothing held the trim for it.

**Cause.** To catch up with the copy in `oms-1`, the leader proposed a `Retire` and a `Recall`, and both again if their commit took over 200 ms. The second `Retire` listed the *new* registration as ended,
and the second `Recall` revived it. It was now both ended and living, on the bus and in the copy. The next leader in doubt retired it, and would not recall an ended one.
So the damage was stored, and could fire at a reboot much later, on intact disks.

**Wrong guess.** That a change of leader had dropped the `Recall`. Nothing need be dropped, and the remedies that followed from that guess would have mended no damaged cluster.

**Fix.**

- From rules 5 [`oms-1` owns the names](consumer-names.md), and the bus catches up by one entry that is safe to repeat.
- Until then a leader has one recall under way at a time, and takes a registration that is both ended and living as living.
- The first list with a version is made of the living names alone, which ends the damage.

A leader that still runs 0.4.0 can fire it during the upgrade. A name that has already vanished cannot be told from one that was retired, and must be registered again.

**Tests.** In `ConsumerNamesTest`, `aReusedNameOutlastsALostTail...` (seed 1) and `whatWasConfirmedStands...` (seed 3) both lost a consumer at 495e132d, before the fix.
`ConsumerListTest.aRegistrationThatWasStoredAsBothEndedAndLivingLives` has the stored damage, and fails if the retirement is believed.
On real processes, 0.4.0 was made to store the damage and was stopped, once for each case. Rebooted into 0.4.0 it lost the consumer, and into this code it kept the name and its commit.
