# JN-8: beside order management of 0.6.0, matching's date had no source

Noted by a model that read the code, and shown on real processes by one that tested the back office.

**How it showed.** Matching was upgraded first, and slow clocks were then set right. An order traded 5 s after its expiry, with no alarm but `clock_differs`.

**Cause.** Matching follows the dates in order management's calls, and those of 0.6.0 have none.

**Fix.** While such calls come, the median of matching's own clocks stands for the sender's date. A step is then a dispute, and orders expire by the later time.

**Not changed.** That later time is logged only under rules 7. While matching itself still has a member of 0.6.0, the step raises `date_disputed`, but an order can outlive its expiry. Following the step there would bring back 0.6.0's misdating by false jumps.

**Test.** `UndatedSenderTest`.
