# A listener's `IOException` passed for a failure of the link

Found by a model that tested the fixes of [T20](bug-t20-listener-froze-other-books.md) and [T22](bug-t22-trader-ended-unheard.md). Kotlin or Scala code can throw one undeclared.
The trader then reconnected, and that order's future never completed. A book's listener heard no gap.

**Cause.** Listeners run inside the socket's read, whose own `IOException` closes the link.

**Fix.** `TcpLink` wraps a listener's, and `BookFollowers` catches checked exceptions too.

**Tests.** `TraderFuturesTest.aListenersIoExceptionIsNotTakenForTheLinks` and `ConnectionsBooksTest.soDoesACheckedOne`.
