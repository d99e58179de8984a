# M18: bad disks and hosts that had left elected a leader by an old roll

**Fixed, apart from what is proved impossible: see the last two sections.** Found by models that tested members and storage.

**How it showed.** In each case the voters were "all members" of a roll that had long been replaced.

| Change | Then | Seen |
| --- | --- | --- |
| One member grows to three | The founder reboots on its old disk | On real processes it led alone, and a confirmed deposit was gone |
| Three grow to five beside a dead member | That one boots beside two old or empty disks | On real processes, 5 of 25 accepted orders were left |
| Two hosts are replaced | Both boot on disks from before, beside the third member with an old, empty or formatted one | A leader, in the simulator |
| One host is replaced | Its node starts without a reboot, beside a member that was formatted by mistake | A leader, in the simulator, here by a majority |

**Cause.** An election by all is safe only if an intact member of that roll knows of any later one. [M17](bug-m17-joiner-commits-its-addition.md) has a majority of a roll log the next.
After two changes that majority can be a minority of today's members, or have left, so it may lose its disks within the promise.

**Fix.** The cluster's file is the only evidence outside the disk. A node that is not admitted, or is just formatted, gives no pre-vote and wins no election by all while two or more of its file's
members are unaccounted for. One is accounted for if the candidate asks it, or if it has lately stood with no better log, as an empty node that waits to join does. A candidate names those
that it asks, since an empty voter has no roll to judge by. A formatted node also votes only for a member of its file.

A model that checked this fix found that a group which had ever been forced then waited for good, because its empty joiners may not stand. They now show their empty log without standing.

| Not built | Why not |
| --- | --- |
| A majority of the file | Three are a majority of five, so the second case would stay |
| All of the file | After a power cut, one outdated address or one invited node would stop the group |
| Dialling the file's members | Two links would share a name |

**Where the file went back too,** a leader is elected, and used to overwrite the current members if its term was higher. [Rolls now have an identity](roll-identity.md), by which
current members and receiving groups refuse that leader, and stop it.

**Proof that the election stays.** Take two runs. In the first, all members of a roll lose power, and return. In the second, their disks and files are copied at that moment, the group goes on and changes
its members twice, and then hosts start from the copies and hear from nobody else. Each of those hosts has the same bytes and gets the same messages in both runs; clocks may show anything in either. In the first run they must elect
a leader and serve, or every power cut would need an operator. So they do in the second, and can confirm what the current members never get. That lasts until a message arrives from something that
remembers the change. Asking a receiving group first would only move the case, since a whole venue can go back together, and would make each group's recovery wait for another's.

**Cost.** After reboots, a group also waits if a file is two members ahead of the log and they do not run, or two behind. The node's `NOTE` names them. A request for a vote has one more field.

**Tests.** `MembersTest`, from `aFoundersOldDiskDoesNotLeadBesideTheGroupThatGrewFromIt` on. 

## Asking the rest of the venue

The proof above stands for a whole venue that goes back. For one group, the wait that it rejects was built after all, since a confirmed transfer is worth more.

**Fix.** A candidate of order management or matching that needs all members first asks every node of the groups that it sends to for the roll that they hold from its fences (`Vetting`, `RollSurvey`). The answers are proofs like any other.
It goes on once most nodes of one group have answered with their data whole, and the rest have answered or had a second. No leader is elected, so nothing is left for a gateway or Kafka to refuse, and a restart asks again.

| Not built | Why not |
| --- | --- |
| A new leader serves only once a receiver has accepted its fence | Every failover would gain a commit and need another group's leader. The false leader would still admit old disks, and two waiting leaders must take each other's fences |
| Answers from every group | Order management could not restart to repair a bus that is lost |
| Storing a refusal | It is asked for again before each such election |

A forced admission, a node that is only to be asked, and a restored group's first election do not wait. Under rules 5 a group asks, but needs no answer, since its peers may be unable to give one.

**What is left.** A whole venue that goes back; and a group that answers without having been fenced since the change, while all that were are silent.

**Cost.** After reboots, order management and matching elect nobody until most nodes of another group run. Such an election takes a second longer while any of the nodes asked is down. Other failovers, and orders, are untouched.

**Tests.** `norDoesOneWhoseFileWentBackWithItsDisk` passes unmarked, and `MembersTest` has three more cases after it. A planted bug takes the wait out. `MembersTest` and `OldRollTest` now run a matching node that
remembers nothing, without which no rebooted group there would elect a leader, true or false.

## The bus

The bus sends no fences, so nobody kept its roll, and it could go back alone.

**Fix.** Under rules 6, its leader has each group of order management and matching commit the roll, after each change and after each start (`RollNotice`). A rebooted bus then asks as the others do.

**It does not wait for good.** A restore on separate hosts reads the bus while order management and matching are stopped or lost, and the disaster may have rebooted it. To the bus, that run is the same as one in which it has gone
back and the others are merely down. So after a second without answers it elects a leader, and asks on until most nodes of one group have answered. A false leader then stops. Until `oms-1` has had a leader, a rebooted bus serves no outside key and trims nothing.
So such a leader can mislead only whoever holds the cluster secret while every other group is silent, which is the restore, `sync` or forced admission that needs it. Making the bus wait until one of those asks would leave them the same answer.

**Cost.** After reboots, the bus's election takes a second longer while any node that it asks is down.

**Tests.** `aBusThatGoesBackAloneElectsNobody` replaces the expected failure. `norDoesOneThatNobodyAnswersAndItStaysOutOnceAGroupThatRemembersReturns` marks the election as an expected failure, and demands the stop. It caught a first version that stopped asking if the old disk had not started rules 6.

## What the proof did not cover

The proof needs a run in which the same messages must lead to an election. We had stretched it over four cases that have no such run, or need not have one.

| Case | Fix |
| --- | --- |
| The bus went ahead unanswered, for a restore's sake | It waits like the others. A restore tells its members to go ahead (`ElectUnconfirmed`), and they then ask on as before |
| The group that answered had never heard of the changes | Every leader has the groups of the other kinds commit its roll, and refuses the next change until they have (`RollNotice`). So each rules out a roll that is two changes old |
| Of three that could answer, one had missed the change, one had an old disk, and the third was silent | A member that is recovering counts only once all of its group have answered. We found this one while writing the proof down |
| A restore had raised the generation, and the bus's old hosts asked under the old one | The bus outlives a restore, so its roll is given whatever the generation. We found this by reading too |

The change carries the other groups' members, as the command finds them. In a switchover the leader's own file has only the old site, and the second change would have waited for good.

After a power cut that destroys a host, every group lacks a member, and each would wait for the others' replacements. So once `members` has named a replacement, most of a group's nodes are enough again.

| Not built | Why not |
| --- | --- |
| Answers from every other group, in place of making changes wait | Trading must resume after a power cut while the bus is away |
| Making a replacement in an election wait for the other groups | They may be waiting for theirs, and have no leader to commit anything |

**What cannot be fixed.** Let most members of one other group go back as well, and the rest of the venue be silent. The hosts then have the same bytes and get the same messages as after a power cut with those others away, after which they must resume unaided. That is now in the fault model.

**What was left without such a proof.** Two replacements in elections, or two changes by an earlier release, while another group is away throughout and is later the only one to answer. The next section has them.

**Cost.** `members` fails after 15 s, and names the group, if it has a second change to make while another group has no leader. A rebooted bus serves no `sync` until another group runs. Each new leader of a group whose members have ever changed costs the other groups one entry.

**Tests.** In `MembersTest`: `aSecondChangeWaitsUntil...`, `rebootedMembersOfAnotherGroup...` and `norDoesOneThatNobodyAnswers...`, which was expected to fail. `aWholeVenueThatGoesBackResumes...` states the fault model.
`OldRollTest` needs a false leader, so its other group now goes back too. `RestorePlanTest.aBusThatHasRebootedAlone...` has the restore.

**A fence is still made again after a change.** The notices hid the planted bug that takes this out, and we first thought it redundant. But a notice goes only to the nodes in the sender's file, while a fence follows the receiver's
leader to any host. `OldRollTest.soDoesOneWhoseLeaderIsNotInTheSendersFile` stages that, and without the second fence the false leader is never stopped.

## Changes that an election makes

**Problem.** A leader's change waited for the other groups, but an election by all logged whoever had voted. So a roll could become two changes old unknown to a group that was away. Writing the proof down showed two more ways:
a member that has moved with its disk logs its own address by winning, and two of three that move so leave only a minority, whose disk may be old, to stop their old hosts after *one* change.

**Fix.** Completing an election and joining the group are now separate. A replacement always votes, so the survivors resume. The winner logs it only if this is the group's first change, or if every other group has shown
in the survey that it has committed the last. Otherwise it leads the old roll, one member short, and `members` makes an ordinary change. A node that has itself moved cannot lead the old roll, so it does not win then.
And most members must stay at their addresses, unless none does.

| Not built | Why not |
| --- | --- |
| Refusing the second replacement | The group would have no leader to tell the others of the first, so it could wait for good. It also breaks the promise that a replacement completes an election |
| Never logging a replacement in an election | Simpler, but after a power cut that destroys a host, `members` would fail for each group but the last, and need a second round |
| Recording in the group's own log that all others have its roll | It saves that second round only while another group is down, for a new kind of record |

**What cannot be fixed.** In run 1 all members of a group lose power and return, while only one other group runs. They must resume: trading may not wait for the bus, nor the bus's readers for matching. Two other runs give those hosts and that group the same bytes and messages.

- The group that answers goes away. Release 0.6.0 changes the members twice, without telling it, and then the old hosts start. No later release can alter what 0.6.0 did; the hosts and that group may even still run it.
- That group goes away, and the whole group is copied to new hosts. Those must resume too, since such a move is promised, and they can tell nobody who is away. Then the originals start. No member stayed that could stop them.

Both are in the fault model now. Each ends once the absent group has had a leader beside the current members.

**Cost.** `members` may need a second run. Two of three members can no longer move with their disks in one election, which the manual never offered.

**Tests.** `AbsentGroupTest` has a case for each of the three ways, one for the usual replacement, and the two of the fault model. Two planted bugs take out the checks.
