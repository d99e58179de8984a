# T22: a listener did not hear that an exception had ended its trader

Found by a model that looked for T20's mistake elsewhere.

**How it showed.** In a test, a listener threw and the `Trader` ended, but `onEnded` was not called. A program that only listens would have waited for reports for ever.

**Cause.** The loop's failure was passed only to futures.

**Fix.** It also goes to `onEnded`, as `MALFORMED` with the exception in the detail. The causes are a wire format, so none was added.

**Test.** `TraderFuturesTest.aListenerHearsThatItsExceptionHasEndedTheTrader`.
