# `cancel_all` waited for a lost group that the account had never used

Found by a model that stopped matching-1 beside an account that traded only on matching-2.

**Cause.** With nothing to cancel, the request still needs a sequence, and always got it from the first matching group.

**Fix.** From rules 4 on it goes to every group that has room, and the first receipt answers it. It cancels nothing, so the other copies may come at any time.

| Option that lost | Why |
| --- | --- |
| Answer at once | An `accepted` with no sequence |
| The group with the fewest waiting | A lost group that nobody uses has none |
| The group of the account's latest accepted request | There may be none, and that group may be the lost one |

**A second case.** A model that tested the first fix found that an account with over 5,000 orders waited too, since its cancel goes to every book. The account now
has a bit for each group that has had one of its orders since it last had none, in a spare word of its cache line, and only those groups' books are asked.

**A third.** Another model found that the copies filled a lost group's `waiting_requests`, while a live group answered their sender, so that a bystander's reduce was refused.
They are now counted, and take at most half. Passing over the busiest group instead could leave only the lost one.
An account can still fill a lost group's queue with requests that wait for that group, its orders included. Only the first cancel of an order has room beyond it.

**Tests.** `MassCancelTest.withManyOrdersItWaitsOnlyForTheGroupsThatHaveHadThem`, `MassCancelTest.withNothingToCancelAnyLiveGroupAnswersItOnce` and `withNothingToCancelItLeavesRoomInALostGroupsQueue`, and the model of `OmsModelTest`.

**Cost.** Such a request takes a sequence in each matching group. Each order writes one more word, not measured.
