# A garbled FIX message ended the session, and other departures from FIX's test cases (public-6)

Found on real processes by a model that checked the gateway against FIX 4.4, volume 2. One wrong BodyLength, or a line end between two messages, closed the connection with no Logout, and so set off cancel-on-disconnect.

We then wrote that volume's session-level cases as tests, for trading and for drop copies. A search gave only the volume's contents, so the cases and their numbers are from a model's memory of it, and from reading QuickFIX/J's `Session`.

| Case | Before | Now |
| --- | --- | --- |
| 2d, 2m, 3e: garbled | `FixFramer` closed the connection | It skips to the next message's start |
| 2i: another BeginString | Closed with no Logout | Logout with the cause |
| A MsgSeqNum that is no number | Closed with no Logout | The same |
| 10e: a gap fill to its own number | The library passed over it, and asked for that number again | Reject |
| 11a: a SequenceReset, not a gap fill, behind a message far ahead | `Engine` dropped it, to bound the library's queue | It counts, whatever its number |
| 17: EncryptMethod 1 | Taken, and answered with 0 | [Refused](bug-public-2-7-12-fix-logons-and-rejects.md) |
| 18: OnBehalfOfCompID | Only the library's rejects had DeliverToCompID | Not fixed yet |
| A SendingTime in a leap second, or in a thirteenth month | Passed the library's lenient check, and then closed the connection in its strict one | Taken, and rejected |
| An ExpireTime of 23:59:60, or of 30 February | Rejected, and taken for the 28th | Taken as midnight, and rejected |

The last but one would have disconnected, at once, every firm whose clock shows a leap second.

**The framer.** A message ends where its BodyLength says, if a CheckSum field is there.

| Question | Answer | Why |
| --- | --- | --- |
| Drop the skipped bytes? | They go on, marked as garbled | So they count as waste, which slows a firm that sends only junk, and towards [a pile](fix-waits-by-test-request.md). They need the mark because the library does not check BodyLength |
| Wait for all that a BodyLength promises? | Not if a CheckSum and a new start lie within it | A length that is too high would hold up to 4 KiB of good orders back, and they would then seem fresh |
| How far to look for that? | To the first new start | A first draft searched the whole body, which for a stream of false starts is a million steps for each 4 KiB |
| A BodyLength over 4,096? | Still closes the connection | It may be a real message, which would be asked for and dropped for ever |

**Left.** A data field that holds two whole FIX messages, and is split between reads behind the second's start, is taken for garbled.

**Tests.** `SessionCasesTest`, `DropCopyCasesTest`, `FixFramerTest`, `ExpireTimeTest`, and `EngineTest.aMessageInALeapSecondIsTaken`.

Third-party routing was begun in d5498ade, and reverted unfinished. It lacks three calls in `Replies`: `.routedBy(order.route)` in `execution`, and `.routedBy(request.route)` in `cancelReject` and `massCancelReport`.
