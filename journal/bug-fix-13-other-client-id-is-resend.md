# Another order was answered as a resend (fix-13)

**Found by** a model that tested FIX.

**How it showed.** A request under a used number, which differed only in its client order ID, got `resent` and `accepted`.

**Cause.** The hash that recognises a resend left out the ID.

**Fix.** Under rules 6 a hash of the ID is added. The lack of an ID adds something too, so that a request which earlier rules remembered by its terms alone is still recognised, and no later one passes for such a request.

At first a cancel's ID counted too. FIX gives it one that no other interface can, so the audit's repeat of a FIX cancel got `other_content`. Only the ID of an order counts now.

**Tests.** `ClientOrderIdsTest.aRequestWithAnotherIdIsNoResend` and `theIdOfACancelIsNoPartOfItsContent`.

**Cost.** A check of the rules for each request, and a multiplication for each character of its ID.
