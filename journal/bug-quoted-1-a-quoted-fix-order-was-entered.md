# quoted-1: an order that a FIX message only quoted was entered

Found by a model that tested the framer that [skips garbled bytes](bug-public-6-fix-session-test-cases.md). No release had it.

**Problem.** A data field, such as EncodedText, may hold any bytes. The order *outer* had a whole order *inner* there, with the same MsgSeqNum. On real processes:

| Outer | 0.6.0 | With the bug | Now |
| --- | --- | --- | --- |
| Is well formed, and read at once | outer | outer | outer |
| Has a trailer before the quote, and its last 4 bytes come 0.5 s later | outer | **inner** | outer |
| Has a BodyLength that is too low | closed | **inner** | closed |
| Has a wrong CheckSum | nothing | nothing | nothing |

So a broker that passes on its customers' text could enter an order that it never sent. It takes the session's CompIDs and the right number.

**Cause.** The framer looked for the next message inside data fields, in two places: after garbled bytes, and while it waited for the end of a message whose BodyLength might be too high.

**Fix.** It looks for none behind the length tag of one of FIX 4.4's 16 data fields. A message that has one is waited for by its BodyLength, and if that proves wrong the connection is closed, as in 0.6.0.
Other garbled messages are still ignored.

| Option that lost | Why |
| --- | --- |
| Always wait for the BodyLength | One that is too high would hold up the firm's heartbeats, and the third row would remain |
| Skip the data field by its own length | In a garbled message that length is no surer than BodyLength |

**Left.** A data field with a firm's own tag is not known as one. Nor is one whose length tag is itself among the damaged bytes.

**Tests.** `FixFramerTest`: the last case of `theseAreMessages`, and `aGarbledMessageWithADataField...`. All four failed without the fix.
