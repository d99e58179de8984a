# plugs-4: a broker's fills push out the reports of a group without brokers

Found on real processes by a model that tested the fix of [D4](bug-d4-one-key-pushes-reports-out.md).

**How it shows.** A broker of `oms-2` takes a large order of `oms-1` in single lots. With a retention of 1 MiB, a trader of `oms-1` lost a fill that was 17 s old. By arithmetic the default lasts 4.6 minutes.

**Cause.** A group keeps 15 minutes only if it has had a broker itself, and the maker's fills are written in the maker's group.

**Open, and not tried.** Every group of a venue with several could keep them. That costs up to 7.5 GiB on each replica where there is no broker at all.

**Test.** `BrokerSessionsTest.norDoItsFillsInAGroupWithoutBrokers` is expected to fail.
