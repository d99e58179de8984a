# `force-admission` took an empty replacement's word for its group

Found by a model that tested the operator's tools on real processes. Order management's survivor lacked three accepted orders. Of matching only an empty replacement ran,
and its two whole members had yet to start. The survivor was admitted, and `orders-1-1` stuck on an alarm.

**Cause.** Any one answer from a group without a leader was enough.

**Fix.** All its members must answer, or a majority that have logs. In the second case the silent ones are named under `CANNOT BE KNOWN`, since an answering log may itself be an old copy.
Asking for all lost: after a power cut that one host does not survive, no group could be forced as the manual says.

**Test.** `SurvivorTest.anEmptyMemberDoesNotSpeakForSilentOnes`.
