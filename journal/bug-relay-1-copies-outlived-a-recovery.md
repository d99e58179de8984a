# relay-1: gateways and feeds kept a listing that a forced admission had lost

Found by a model that tested the clients and connectors. `SOL-USD` was listed, lost in a forced admission, and its number was given to `DOGE-USD`. A gateway that had run throughout put a buy of `SOL-USD`
into `DOGE-USD`'s book, in the wrong tick and lot. The feed showed that book under both names. With another number, the new listing stayed unknown, and its watchers got no more reports.

**Cause.** Every copy of order management's tables assumed that those only grow. `Listings` only added, and took equal counts as proof that it was current.

**Fix.** Order management owns the fact: its answers about the venue and about revocations carry `recovery`, which changes with each restore and forced admission.

| Copy | Now |
| --- | --- |
| `Listings`, in gateways and feeds | Read again when `recovery` changes, and each reading replaces the last, assets included |
| A feed's topics and followed books | Ended with a gap unless symbol, tick, lot and matching group are all as they were |
| `AccountPlacement`, `RangePlacement` | The recovered group is asked again before a session joins it |
| An API's accounts and books | Renewed with each look at the groups; kept by instrument, not by number |
| `RevokedKeys`, `RevocationCheck` | Read from the start when `recovery` changes. Their last key alone did not prove that the list was the same |

The leader's term shows a forced admission too, and needs no new field. But it does not show a restore, blocking clients do not have it, and it comes apart from the answer that it should date.

**Left.** The field is zero until the eighth rules start. If an admission in the middle of the upgrade loses a listing and the counts come out the same, the copies are stale until then.

**Test.** `ForcedCopiesTest`, `ListingsTest.whatARecoveryHasLostIsForgottenEvenIfTheCountsAreTheSame` and `DistributorTest.aNumberThatARecoveryHasGivenToAnotherListingGetsANewTopicAtOnce`.
