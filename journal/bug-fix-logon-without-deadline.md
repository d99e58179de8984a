# A FIX logon had no deadline while its session loaded

Found by a model that read the code. A session's 10 s end when order management accepts the login, and the watch for a silent trader starts when the Logon is
answered. In between, FIX loads its notes and replays reports. If that stalled while a leader was in sight, nothing closed the connection of a dead trader.

**Fix.** A text connection whose watch has not started 30 s after its logon is closed as `unavailable`. Starting the watch earlier would not do: an initiator sends
nothing until it is answered, so a HeartBtInt of 1 would allow a load only 3 s.

**Test.** `TextConnectionTest.aLogonThatIsNeverAnsweredIsClosed`. No stalled load has been shown on real processes.
