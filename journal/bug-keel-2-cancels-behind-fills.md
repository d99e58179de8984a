# keel-2: abandoned calls for fills made the API refuse a key's cancels

Found by a model that tested the core. While another group was down, each call for fills held one of the key's four places for 5 s or more, even after its client had gone. Cancels needed the same places, and got 429.

**Fix.** A key has four places for cancels, four for orders and amends, and four for the rest. Cancels are apart from orders because orders for a lost matching group hang for 5 s too. The rate is still one for all.

Freeing a place when its client goes would have let one key fill every worker.

**Test.** `ApiPortTest.callsThatHangKeepOutNoOrderAndOrdersNoCancel`.
