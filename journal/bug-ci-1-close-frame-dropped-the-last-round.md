# A Close frame dropped the last round of a paced burst (ci-1)

Found by CI, where the test of [venue2-4](bug-venue2-4-close-frame-cuts-a-burst-short.md) got status 1011 after many runs that passed.

**How it showed.** A WebSocket trader with cancel-on-disconnect sent orders that lack funds, and a Close frame. In 2 of 24 bursts of different sizes the last 155 and 236 were dropped. It got `closed` and status 1011, 10 s later.

**Cause.** That fix made the Close frame wait for the connection's inbox. But the last requests go from there to the session's backlog, and wait for up to 0.6 s until the share allows another round.
The 250 ms started when the inbox was empty, so the cancel could overtake them. Whether it did depended on where in a round the burst ended.
The frame also waited only if the gateway had begun to read ahead, which takes a heartbeat's tick.

**Fix.** One rule: while a protected trader stays connected and reads, and its group confirms requests, its Close frame waits for all that the gateway still holds. Reading ahead no longer matters.

**Wrong guesses.** We first suspected a passing stall of the host, and the test client's lack of heartbeats. Printing the `closed` message and counting the answers ruled out both.

**Test.** `CleanCloseTest.aCloseFrameWaitsForTheLastRoundOfPacedRequests`. Without the fix, 3 of its 12 traders got 1011. The earlier test's load and assertion are unchanged.

**Cost.** If order management has only just begun to hold requests back, the cancel of a trader with a backlog that sends a Close frame and stays connected can come 2 s later. Closing the socket still starts the 250 ms at once. An order's path is unchanged.
