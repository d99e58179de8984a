# An altered resend was answered `accepted`

Found by a model that tested the Java client.

**How it showed.** With `withResumeAfter` and `withFirstRequest`, a sell that was sent under the number of an earlier buy was answered
`accepted`, though it was never entered.

**Cause.** The original's numbered answer raced with `other_content`, and `TraderSession` took it for the resend's. It could be among the
replayed reports, or come live if the original was still waiting for matching.

**Fix.** A numbered answer to an earlier run's request is held (`DoubtedAnswers`), and a request with number 0 is sent behind the resend.
If its refusal comes with no reply to the resend before it, the resend equalled a pending original, and gets the held answer.
Gateways of every release answer that probe, so the protocol is unchanged.

| Option that lost | Why |
| --- | --- |
| No report from before the first logon answers anything | It leaves the race with a pending original |
| Send the request once more when the original's answer comes | By then it may have left the window, and a true resend would get `too_old` |
| Hold the answer in the gateway | It may have gone out before the resend arrives |

**Tests.** `TraderTest`: `anAlteredResendDoesNotGetTheReplayedAnswerOfTheOriginal`, `anAlteredResendDoesNotGetTheAnswerOfAnOriginalThatWasPending`,
and for the other side `aTrueResendOfAPendingRequestGetsItsAnswerHoweverManyFollow`.

**Cost.** One more round trip for a resend of a pending request, and a `too_old` in the gateway's count of answers for each probe. A resend from
beyond the window now always gets `too_old`, where the replayed answer could win before.

**Ruled out.** A model that read this fix asked whether the probe's reply could be lost while the connection lives, after which no other probe would be sent. It cannot. The gateway resubmits a request until
order management has applied it, and passes unnumbered replies on from its live feed, not from the catch-up that `ReportsLost` gives up on. That feed skips nothing: any failure of it closes its sessions, and a new connection starts with no probe.
