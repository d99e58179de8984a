# A dead member counted as having room on its disk

Found by a model that tested the core, from an earlier model's lead. One follower was killed, and the other's disk ran low. Orders were accepted until that follower stopped on a failed write. Traders never had the cancel-only stage.

**Cause.** The leader counted every follower that had ever reported its room in this term, with its last figure.

**Fix.** A follower counts only if it was heard within an election timeout of the moment at which a majority was last heard.

**Option that lost.** Measuring the silence against the present. After a pause of the leader itself, nobody would count, and a healthy venue would refuse orders as `overloaded`.

**Wrong guess.** The first fix allowed three timeouts, as `status` does. The tester's script, with a timeout of 2 s, still had an order accepted 6 s after the kill.

**Test.** `PressureTest.aDeadMemberHasNoRoomEither`.

**Cost.** With one member short of room and another away, the venue takes only cancels, as the manual says.
