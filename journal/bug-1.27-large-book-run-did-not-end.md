# 1.27: a run with 20 million resting orders did not end in time

**Explained, and no fault of the cluster.** Listed by a model that [ran that load once](overload.md#two-loads-that-had-never-been-run), and suspected the follower that it had killed.

**How it shows.** This was run six times on 32 cores and 128 GiB, and none had ended after 215 s:

```sh
./kestrel bench --workload steady --rate 300000 --connections 2000 --resting 20000000 --warm-up 38 --seconds 20 --fault kill:oms/follower@3
```

Nothing hung. Of 34.55 million requests, 3.7 to 4.0 million had been refused and 33,000 to 354,000 were unanswered. Those were still being answered, with about 1,000 refusals a second.

**Cause.** The tape asks for more than fits. With three replicas of each group on one such host, the capacity for open orders is 13.6 million. An account may have only
[1,000 refusals a second](../docs/reference/protocol.md#limits), and the generator sets no deadlines and never backs off. So its busiest account needs minutes.

**The check.** On 3 cores, with no fault, a tape of 3 s and two accounts took 3.2 s. With `open_orders` at 50,000 it had 45,856 refusals and took 27.2 s. With the capacity lifted it took 3.1 s.

**Not shown.** The large runs were cut off, so their answers were not checked, and their kind of refusal is inferred from the capacity. The original run's options were not kept, so these only follow its description.

**Test.** `SharesTest.aBookThatOutgrowsItsCapacityBesideADeadFollower...` has that run in small, in the simulator. Of 20,000 orders, exactly the account's share of 5,000 rest and the others are refused.
All are answered within the 11 s that the limit implies, and a bystander within 100 ms. It needed no fix to pass.
