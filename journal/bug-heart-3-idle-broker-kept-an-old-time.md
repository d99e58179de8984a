# heart-3: an idle broker's deadline grew by a step of the clocks

**Fixed, but for half a second after the step.** Found on real processes by a model that tested the core.

**How it showed.** All clocks were set back by 60 s. Ten seconds later a broker sent an order with 1 s to live, which traded after 6 s. After a step forward, it was refused as `expired` at once.

**Cause.** A gateway learns the log's time only from confirmations. Traders' leases bring two a second, but a broker holds none.

**Fix.** A loop with a broker sends those renewals too.

**Cost.** Two small entries a second for each such loop and group, as with an idle trader.

**What is left.** An order that a gateway takes between a step back and the next confirmation still gets the longer deadline, whoever sends it. It is late only if it then also waits beyond its true deadline.
Closing that needs each batch to say which time it went by. It was not tried.

**Tests.** `BrokerSessionsTest.anIdleBrokersDeadlineKeepsItsLengthAfterTheClocksHaveStepped`. `soDoesOneThatIsSentRightAfterAStepBack` is expected to fail.
