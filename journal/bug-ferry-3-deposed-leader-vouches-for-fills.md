# ferry-3: `/v1/fills` lacked a fill, and said that there was no more

Found by a model that tested the readers under faults. The API took the streams' ends from the first member whose status said `leader`. A deposed leader says so for up to an election timeout.

**Fix.** `GroupEnds` sends that member a query, which it answers only with a majority, and then reads its status again. Transfers, busts and the check that matching has reached a trade use the same call.

**Cost.** Two more round trips for each group, in each page of history that reaches the present.

**Test.** `GroupEndsTest.onlyTheStatusAfterAnAnsweredQueryCounts`.
