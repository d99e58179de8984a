# What a lost gateway costs the other traders

**Problem.** When one gateway is lost at peak, the others' traders waited [about ten times as long as usual](gateway-writes.md#a-lost-gateway). The aim is twice.

**Capacity.** Four gateways of two loops used 6.4 cores at 300,000/s, so the six loops that are left need their spare writers even before the logons. All runs here had a third loop, which was [later reverted](gateway-pace.md#three-loops). Two were not timed at this size.

**`bench` cannot measure it.** Its lanes carry traders of all gateways, and were themselves 230 to 244 ms late while they logged 10,000 on again. Its slowest answer was 773 ms, and waits were normal after 0.8 s.

**Spreading the handshakes** (3c3c72b1, reverted). A loop took all new connections in one turn. The trial accepted 64 a turn, and began one handshake a turn, or as many as would get through the crowd in 450 ms.

One of four gateways was killed at 200,000/s over 40,000 connections, with three loops each. Fifty bystanders had a process of their own. Cells are a p99 in ms, from one run each on a 32-core virtual machine
whose host withheld 79 and 78 s, so they say little.

| | Bystanders before | In seconds 1, 2, 3 | The crowd in seconds 1 to 4 | The last was back after |
| --- | --- | --- | --- | --- |
| **All at once** | 28 | 50, 85, 35 | 442, 1,900, 1,982, 87 | 1,401 |
| Spread | 20 | 37, 77, 28 | 348, 1,704, 196, 20 | 1,335 |

Bystanders gained nothing, so it was not kept. **The aim is missed:** three times the usual wait, for a second.

**What is left.** The worst second is the one in which traders come back, and not the one in which they dial. So the suspects are still their resent requests and the scans for their missed reports, which run on a follower
that commits need. Neither has been profiled. This crowd also dials at its client's own pace; independent traders would all dial at once, and spreading might pay then.

## A loop in reserve

369196c0 (reverted) gave each gateway one more loop, which did the accepting, and took any crowd of new connections while the others were trading. So the logons, resends and scans left the bystanders' loops altogether.
The load was as above, with two loops each, in one run each on a quiet host. Cells are a p99 in ms.

| | Withheld, s | Bystanders before | In seconds 1, 2, 3 | The crowd in seconds 1 to 3 |
| --- | --- | --- | --- | --- |
| **As built** | 2 | 10 | 19, 25, 10 | 893, 1,393, 16 |
| With the reserve | 1 | 11 | 23, 25, 10 | 741, 1,368, 69 |

**It gained nothing,** so the bystanders' time is not lost in their gateway's loop. That leaves the replicas, which check the keys and serve the scans, or the cores that the crowd's own processes take on this one machine.
On a quiet host the cost is two and a half times the usual wait, for two seconds.
