# A slow logon expired a broker's first order (venue2-3)

Found by a model that tested market commands and sessions. It came with the fix of gateway-4.

**How it showed.** A sync of order management's log took 1.5 s while a broker logged on, alone on its gateway loop. After 15 healthy seconds, an order with 1 s to live came back `expired` in 8 to 18 ms.

**Cause.** `LogClock` takes the early end of a confirmation's interval, and relies on a later, prompt one. A trader's lease brings one each half second, but a broker holds none.

**Fix.** While the clock may be over 50 ms early, the loop renews its lease although nobody holds it. Order management ignores a lease that it does not know. Renewing for every idle broker would also do, but would write to the log for ever.

**Left.** An order that follows a slow logon before the next confirmation may still expire early, as deadlines.md says.

**Test.** `BrokerSessionsTest.aSlowLogonDoesNotExpireAFirstOrderThatComesLater` failed without the fix. The tester's script now passes.

**Cost.** A loop whose confirmations all take over 50 ms goes on renewing twice a second, as if it had one idle trader.
