# A drop copy showed a missed replace as an open order (fix-1, fix-15)

**Found by** a model that tested FIX.

**How it showed.** A WebSocket replace lost the race with a fill. The drop copy got ExecType 0 for its order, and nothing more.

**Cause.** The answer to a replace describes its order, but its miss did not. A drop copy has no tickets, so it could not tell that miss from a cancel's, and dropped it.

**Fix.** Under rules 6 the miss of a replace describes its order and has its client order ID, and a drop copy sends ExecType 4 for it. A bust of an open order has the ID too.

**Test.** `ClientOrderIdsTest.theMissOfAReplaceEndsTheOrderThatItsAnswerDescribed`, `DropCopyTest`.

**Cost.** A few bytes on such a miss, and one look-up for each miss of a watched account. Reports that rules 5 wrote stay as they are.

**A wrong guess.** A bust is sent as a miss with more fields, so a zero was added to tell the two apart. The codec generator already writes one, and the second shifted every field.

**Not chosen.** Remembering accepted orders in the gateway would fail for a drop copy that resumes between the answer and the miss.
