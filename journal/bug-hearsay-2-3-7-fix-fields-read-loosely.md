# hearsay-2, hearsay-3, hearsay-7: FIX fields were read loosely

Found on real processes by a model that tried public bug reports about FIX engines.

| Bug | What happened | Cause |
| --- | --- | --- |
| hearsay-2 | Field 8017 behind Parties was dropped, so the wrong order was cancelled at a self-trade | QuickFIX/J puts an unknown field into the group before it |
| hearsay-3 | An EncodedTextLen that was too high swallowed TimeInForce, and an IOC order rested | It reads on to the next separator |
| hearsay-7 | A well-framed message that did not parse was asked for again for ever, and blocked the cancels behind it | `Engine` took every `InvalidMessage` for a garbled message |
| A lead | A Logon's flags and key, and an order's symbol, were also found inside data fields | `Engine.field` searched the text |

So there were three readers of a message, the library, the quick path and the search, and they could disagree.

**Fix.** `Fields` is the one reader of where fields start and end. The quick path, the Logon and the lookups go through it. `Parser` gives the library a message only if `Fields` has found no fault and no header field comes twice, of which the library would take the last. It then sets the venue's own fields in the body, wherever they stood.
A faulty message becomes its header and a fault, which the library rejects and counts like any other invalid message. So the rules for sequence numbers are still only the library's.

Adding 8017 to the dictionary lost. It needs a copy of the library's XML, and ends a group in which the field stands.

**Replaced test.** `SessionCasesTest` demanded that three well-framed messages be ignored: MsgType not third, no MsgType, and a field with no tag. That is how a session was blocked. They now demand a Reject and a session that goes on. This departs from FIX's case 2t, and the manual says so.

**Tests.** `ExactOrdersTest`, and 17 new rows of `SessionCasesTest.cases2g2q14...`.
