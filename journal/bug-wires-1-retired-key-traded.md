# wires-1: a retired secret's keys traded through a paused gateway

Found on real processes by a model that tested clients and guards.

**How it showed.** A gateway was paused while `rotate secret retire --scope trade,broker` succeeded. The old keys then sent orders on their open sessions, which filled when the gateway woke.

**Cause.** Order management knew only a key's serial. A retirement was enforced by the gateways, each when it next read the list.

**Fix**, in rules 6. A login names its key's secret. Order management refuses a retired one, and the retirement's own entry ends its sessions, as a revocation's does. For watch keys it has the watchers ask again.
That missed sessions from before rules 6: see [plugs-3](bug-plugs-3-retired-key-after-an-upgrade.md).

A gateway could instead hold requests while its list is old. But the list is old after every outage of order management, so each would then last longer. That was not built.

**Cost.** Six bytes a login, and eight for each account that has logged on. A retirement goes through all accounts in one entry.

**Test.** `BrokerLoginsTest.aRetirementEndsAndRefusesTheBrokersOfItsSecret` and `andLikewiseItsTradersAndWatchers`.
