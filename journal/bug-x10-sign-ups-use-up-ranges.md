# After 9,999 sign-ups no account could be added

Found by a model that added accounts one at a time, as an exchange's back end would. Each took one of a group's 10,000 ranges.

**Fix.** Under rules 5, adding a range sorts all of them and joins each to the one before it, if it continues that one's stride. Two single accounts make a range of any stride,
so sign-ups that are dealt to several groups in turn merge too. The first addition after an upgrade mends a group that was full.

A bit for each account would have no limit at all, but gateways and commands receive the list of ranges, and 0.4.0's must still read it. Accounts with random numbers still take a range for every two.

**Test.** `AccountRangesTest`, whose sign-ups failed before the change.
