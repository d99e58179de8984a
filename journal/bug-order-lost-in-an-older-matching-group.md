# An older matching group lost an accepted order

Found by a model that upgraded real processes from 0.4.0, and listed a matching group's first instrument half way.

**Cause.** Order management marked as older only the groups that had an instrument when it started rules 5. Any other counted as new until its first receipt.
So an order with an expiry was sent behind a prefix, which 0.4.0 acknowledges and drops. Its funds stayed frozen. Fee rates are a prefix too, and nothing checked those.

**Fix.** After an upgrade every group counts as older until a receipt says otherwise, and it is greeted with its first instrument. Until then it is sent no prefix:
terms are refused as `invalid_options`, an order that would pay a fee as `halted`, and a band with the group's name. The price is one round trip of such refusals when an upgraded group gets its first instrument.

**Options.** Greeting in a new cluster too would [take sequence 1](states-in-matching.md). A check in `add-instrument` would race with the start of the rules. Leaving out the rates would lose fees.

**Left.** An order-management group that is added in the middle of an upgrade has no earlier rules, so it takes the cluster for a new one.

**Test.** `LateMatchingGroupTest`.
