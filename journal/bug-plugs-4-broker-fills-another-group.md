# plugs-4: a broker's fills pushed out the reports of a group without brokers

Found on real processes by a model that tested the fix of [D4](bug-d4-one-key-pushes-reports-out.md).

**How it showed.** A broker of `oms-2` took a large order of `oms-1` in single lots. With a retention of 1 MiB, a trader of `oms-1` lost a fill that was 17 s old. By arithmetic the default lasted 4.6 minutes.

**Cause.** A group kept 15 minutes only if it had had a broker itself, and the maker's fills are written in the maker's group.

**Fix.** Where there are several groups, each keeps them. Telling every group of each broker's claim would spare venues without brokers, but a first logon would then need groups that hold none of its accounts.

**Cost.** Up to 7.5 GiB in place of 1 on each replica of such a venue, even with no broker, if a group writes that much in 15 minutes. They give way when a disk is short.

**Test.** `BrokerSessionsTest.norDoItsFillsInAGroupWithoutBrokers`, which was expected to fail.
