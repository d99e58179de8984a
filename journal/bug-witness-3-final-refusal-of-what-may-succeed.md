# witness-3: a bust that only had to wait was refused as final

Found by a model that checked a record of clients against the promises. The API made every refusal by order management a final 409, even one that said "try again".

**Fix.** Order management keeps the refusal of a transfer under its ID, so that stays final, unless the transfer had not been cleared by every group. It judges a bust, a new account, a mode and a revocation anew each time, so their refusals have `final` false. The exception is a bust of a trade from before a restore.

The refusals are only text, and telling the passing ones by their words would have missed the next that is added. Only the uncleared transfer is told that way, by a constant that both sides use. We had missed it at first, and a model that tested the core pointed to it.

**Test.** `ApiTest.aBackOfficeOpensAnAccountWhichTradesAndReadsItsHistory`, with a seller who is short, and `AdminCallsTest`.
