# After `Reports lost`, FIX forgot the requests that were still pending (links-13)

**Found by** a model that tested the clients and connectors.

**How it showed.** A replace, a cancel and a mass cancel waited for a paused matching group, and the firm reconnected after one report had been trimmed. When matching returned, the replace came as ExecType D under the old ClOrdID, the cancel without its ClOrdID, and the mass cancel got no report.

**Cause.** The snapshot lists only open orders, so the session ended every other ticket, although the request might still be on its way.

**Fix.** Such a ticket is stored as given up. A later report that answers the request, or names it as its cause, takes it up again. The mark is saved, so a successor does the same.

**Test.** `FixSessionTest.requestsThatOutlastLostReportsAreAnswered`.

**Cost.** One bit in a stored ticket. The first version searched the finished tickets for every order of a mass cancel, so the search is now bounded by the last number that was given up.

**Limit.** A gateway of 0.5.0 ignores the mark. A ticket that is given up can be forgotten like any finished one.

**Not chosen.** Leaving the tickets unfinished would keep for ever those whose answers were lost. Asking order management about each would give its state at another time than the snapshot's.
