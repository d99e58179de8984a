# A test logon traded, a refused one reset the numbers, and rejects never ended (public-12, public-7, public-2)

Found on real processes by a model that tried other projects' public bug reports, and the FIX specification, on Kestrel.

| ID | How it showed | Cause |
| --- | --- | --- |
| public-12 | A Logon with TestMessageIndicator=Y was answered, and its order filled | Nothing read the field |
| public-7 | A Logon with ResetSeqNumFlag from a slow clock was refused. The next got MsgSeqNum 2 after 8, and was asked for its old orders | QuickFIX/J 2.3.1's `nextLogon` resets the store before it verifies |
| public-2 | One mass cancel from a stock engine brought 180 to 490 BusinessMessageRejects in 6 s | Each side rejected the other's reject as an unsupported type |

**The kind.** Reading the library showed more ways to be refused after the reset: a NextExpectedMsgSeqNum above 1, a PossDupFlag, and each of these in a Logon within a running session.
And any Logon that the library refused had by then ousted the account's live connection, and so set off its cancel-on-disconnect.

**Fix.** `Logon.check` judges all that needs no stored session, as soon as the message has come and before its key is looked at. `Engine` runs the same check on every Logon that it gives the library,
and then stamps it with the present time, so that the library cannot disagree at the edge of the 120 s. A reset with a MsgSeqNum above 1 is refused too: the library would reset, and then ask for the numbers between, which are old orders.
A firm's reject is logged, once for each connection so that no firm can fill the log, and never answered.

| Other option | Why not |
| --- | --- |
| A later QuickFIX/J, which verifies first | It still ousts the live connection, and still checks NextExpectedMsgSeqNum last. `Engine` also reaches into this version's state |
| Undo the reset if the Logon fails | A reset also drops the confirmed messages and decides what becomes of stranded requests |
| Take a test session, and enter none of its orders | A second kind of session, which a firm could mistake for the first |

**Wrong guess.** A first draft had `Engine` trust the first Logon. `FixSessionTest.aRefusedLogonDoesNotMakeALostSessionForgetTheRestore` failed, and one path for all Logons turned out shorter.

**Cost.** A gateway with a FIX port reads the dictionary at its start, on a worker, and no longer at its first logon. A Logon is parsed three times.

**Tests.** `LogonTest`, `FixTest.aRefusedLogonOustsNobodyAndResetsNothing`, and in `SessionCasesTest` and `DropCopyCasesTest` those of a later Logon and of case 7.
