# What a FIX order means

Trying 0.1.0 as a trading firm would showed orders that did something else than the trader had said. The mapping had
been tested only with QuickFIX/J, which is also the gateway's engine and forgives what it writes itself.

## Replace

FIX gives a new total. 0.1.0 subtracted the fills that the gateway knew of, cancelled the order and entered the rest, so a
fill on its way was counted twice: 14 lots of 10. The new order also had a new number, so a cancel behind a replace had to
guess which number to aim at, and guessed wrong when the replace was refused.

Holding the replace until the cancel's result is back would have mended the first fault, at the price of a round trip
with no order in the book. `amend` mends both: matching subtracts, and the order keeps its number.

- A total no higher than the fills takes the order out of the book. It was first reported as ExecType 4, as 0.1.0 did for
  a reduction. FIX's state matrices (D11 in 4.2, 13 in 4.3) say Replace and Filled, so it is now that. The test is the
  amend's total against the fills, not the report's cause alone: a disconnect's cancel has no cause, and is put down to the
  request that was next in line.
- A replace once kept post-only if it named neither TimeInForce nor ExecInst. FIX says that ExecInst is never carried
  forward, so a trader who left it out in order to take was cancelled instead.
- A replace must name the order's latest ClOrdID, or it was made without knowing of the last one and would undo it. A
  cancel may name any, since refusing it could only leave an unwanted order in the book.
- A new Account takes effect with the replace. Rejecting it was the alternative, but it is only a label.
- A replace into an IOC, FOK or market order is now rejected. It cannot be an amend, and the old way overfills.
- Sessions that 0.1.0 stored hold chains of replaced orders. Their code stays, and an amend of such an order takes off
  the lots that its predecessors filled.

## Day orders

A Day order needs a day's end in order management, and the venue has none. It is rejected. FIX also reads an absent
TimeInForce as Day, but 0.1.0's manual promised good till cancelled for it, and rejecting it would stop most programs
written from there. It keeps that meaning, and every report now says 59=1.

## Units

Currency, QtyType and PriceType were ignored, so an order for 1 USD of BTC-USD bought 1 BTC. Currency is what OrderQty
counts in foreign exchange, and what Price is in for shares. Nothing tells the gateway which the trader means.

| Option | Against |
| --- | --- |
| Take the quote's symbol as the price's currency | That is the fault itself |
| Convert the quantity at the limit price | A new kind of order, and it would have to round |
| Reject every Currency | Stops those who name the base, whose orders were right |
| **Take only the base's symbol** | A trader of shares must leave Currency out |

An asset can be named after its instrument was listed, so the gateway asks before it rejects for want of a name.

## Requests that come again

A mass cancel with PossResend was refused as a duplicate, with the only reason that every engine takes: "not supported".
A replace that had taken effect got an OrderCancelReject. Both read as failures of requests that had worked. They now get
the first report again and the order's status, as a new order always did.

## Fields

| Field | What decided it |
| --- | --- |
| The trade's ID | TrdMatchID (880) is not in FIX 4.4's ExecutionReport, so validating engines would reject it. SecondaryExecID is |
| MassCancelRejectReason | The table has 99 for other causes, but QuickFIX/J's dictionary types the field as one character. 0 and a Text pass everywhere |
| AvgPx | Philadelphia's parser indexes a table by the count of decimals, so leading zeros count towards the 15 digits too |
| Text | Philadelphia's default field holds 64 bytes, so the texts of order rejects and of News were shortened |
| ExecID of a status reply | FIX 4.4 says 0. The manual tells traders to drop an ExecID that they have seen, so it stays unique |

## When a Logout confirms

A reset repeats what is unconfirmed, and the last second's fills always were. Only the last of these was built.

| Option | Against |
| --- | --- |
| The trader's Logout confirms all before it | A fill that crosses the Logout of a trader who then just closes is lost |
| A TestRequest before the answer | An engine need not send anything after its Logout |
| **The trader's close confirms, if it acknowledges every byte** | Needs the socket's TCP state |

A socket that is closed with unread bytes is reset, so a clean close that acknowledges the answer proves that it was read.
Any doubt ends in a repeat, never a loss. That includes a trader who was never sent an older message on this connection:
Philadelphia does not ask for a gap that the Logon shows until another message comes.

Over TLS this failed at first: the gateway answered the trader's close_notify, and that answer reset the closed socket. Nothing
is written after the Logout now.

The confirmation is saved after the close, and the trader's next logon fences that save. So a logon with a reset waits
50 ms. If the save still loses, the fills come again with PossResend, as before.
