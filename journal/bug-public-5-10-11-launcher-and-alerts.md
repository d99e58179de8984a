# public-5, -10 and -11: a user's collector, and two faults of the alerts

Found by a model that tried other projects' bug reports on 0.6.0.

**public-5.** A collector in `JDK_JAVA_OPTIONS` met the launcher's own, and Java refuses two. The node's failure printed nothing, since the launcher had captured that output.
Commands now unset every collector before they choose theirs. Nodes ask for G1 through `AlwaysActAsServerClassMachine`, which gives way to a named one.
Searching the variable for a collector lost: it would miss `@files` and `JAVA_TOOL_OPTIONS`. The test is `ChosenCollectorTest`.

**public-11.** Prometheus renames a scraped label that clashes with a target's. With a target label `group`, the two alerts for a whole group's outage matched nothing.
The scrape job now has `honor_labels`. Since operators copy or write their own jobs, `KestrelLabelsClash` also fires on the renamed label.

**public-10.** `kestrel:group_known` renewed itself for as long as the job was scraped, so a removed API was down for ever.
Feeds and APIs are now remembered by target. Doing that for all groups lost: under service discovery a dead node's target vanishes too, and an outage would then raise nothing.
That limit remains for feeds and APIs, where the two cases look the same. `alerts-test.yml` has both faults.

**The unit** hid the `~/.pgpass` that the manual advises, and did not wait for `time-sync.target`. Both were read in systemd's manual, and not run.
