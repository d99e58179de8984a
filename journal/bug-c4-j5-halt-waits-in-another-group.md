# A halt that waited in another group outlasted a resume (C4, J5)

**Found by** models that reviewed halts.

**How it showed.** A halt failed, but `oms-2` had logged it. A resume then went through `oms-1` alone, as Java's `OmsClient.change` sends it, and succeeded. When the halt arrived, the books closed.
The `resume` command failed in that case, since it must reach every group.

**Cause.** An `OmsClient` knows only its own group, and took matching's word as final.

**Fix (rules 6).** After such a resume, the group calls each other one through matching, which only relays. The answer travels behind any halt that waits there. The client reads the outcome once all have answered, so it either fails or is final.
A group that is called notes the resume among its recent changes, which refuses a halt that is still on the network. The command already reaches every group, and makes no such call.

| Other option | Why not |
| --- | --- |
| Drop a halt whose sender had not seen the last resume | Matching gets the same two messages if the halt was asked for *after* the resume, and the manual promises that this one wins |
| Have only `oms-1` ease | The same two messages again |
| Refuse a resume through one `OmsClient` | It would break the programs that rightly resume each group in turn, and leave their venue halted |
| Have the called group resume too, as the command does | A call that arrives late would undo a later halt |

**Tests.** The two in `InterruptedCommandsTest` that begin with `aResumeThroughOneGroup`. They replace one that imitated the client.

**Cost.** Such a resume takes two more trips through matching, and leaves a line in each other group's history. It fails, although the books open, while another group is away or under older rules.
A halt that races the call can be refused as overtaken in that group, and must be repeated. A program needs the new client to gain from this.
