# An outage of matching cancelled the orders of connected traders

Found by two models that tested real processes under load. With matching away and 100,000 requests waiting, every session with cancel-on-disconnect
ended after 5 s as `gateway_lost`.

**Cause.** A gateway renewed its lease inside its batches. The leader holds those back while matching is behind, the disks or the log are full, or a
backup asks, and the leases' clock ran on.

**Fix.** A gateway whose batches have waited for 0.25 s also renews by a call, which is never held (`Lease`). The call names the sessions that have ended too.
Otherwise the fix would have delayed a departed trader's cancels for as long as the hold, where the lapsing lease used to set them off. A session
without cancel-on-disconnect still ends in its turn, after its requests. This needs rules 4, and a gateway of 0.4.0.

| Other options | Why not |
| --- | --- |
| Stop the clock during a hold | A dead gateway's orders would stay. Every call moves the clock, too |
| The leader renews for the links that it hears | With a full window it may never have seen that gateway's lease ID. It also misses a valve that is open but slow |

**A second case.** A gateway stops reading a trader whose requests pile up, and did not count its silence meanwhile. So if that trader's host died during a hold,
its orders stayed until the hold ended. A model found this by reading, and the simulator showed it. The gateway's heartbeats still go out, so the
silence now counts whenever the kernel is retransmitting them (`TcpInfo`). `TCP_USER_TIMEOUT` would also have closed a live trader with a full window.

**Limit.** A trader that is not read, and whose process is frozen on a live host, is noticed only once it is read again. Its heartbeats would wait behind
its requests, and reading those without bound is what the pause prevents. `HeldRequestsTest.theOrdersOfAPausedTraderGoWhenSheFreezes` is expected to fail.

**Why no timeout can lift it.** Take two traders that have sent the same requests, more than the gateway and both kernels hold. One then freezes, and the other goes on writing heartbeats.
The gateway's window is shut, so no byte of either arrives, and both kernels acknowledge its heartbeats alike until the frozen one's receive buffer is full. So the gateway sees the same of both,
and a rule that ends one session ends the other, which is the bug above. Something would have to change what passes between them:

| Change | Why it was not made |
| --- | --- |
| Read on, and keep the requests | Memory without bound. Any bound only moves the limit |
| Read on, and drop or refuse them | A trader is promised that it may send without waiting, and is slowed and not refused |
| Credits for requests, or a second connection for heartbeats | It needs a new version of the binary protocol. Existing programs and FIX engines would stay as they are |
| Fill the trader's buffer with heartbeats, to see whether it reads | Megabytes for each paused trader, during an overload. A live program that is blocked in a write does not read either |

**Test.** `HeldRequestsTest`: the trader stays, across a change of leader too; a dead gateway's orders go; a departed trader's go; a paused trader's go with its host.
`SharesTest.whileFullDisksHoldRequestsBackOrdersGoOnlyWithTheirGateway` rules out the same fault under full disks.

**Cost.** While batches are held up, each gateway loop adds two small log entries a second. An order's path is unchanged.
