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

## The rest: a firm's own data fields, and damaged tags

A model that tested keys and gateways showed what was left on real processes, in three forms. One needed no damage, only a message in two reads. The list of 16 tags was a guard, and any list has this hole: once a frame is lost, nothing in the bytes says where the next one starts.

**Fix.** The firm says where. Behind garbled bytes that have any field beyond those of a plain session message, nothing counts until the firm has answered a TestRequest with a random ID (`GarbledBytes`). Quoted text was written before that ID existed. The answer shows the gap, and the firm resends.
This covers a wrong CheckSum too, since a BodyLength that is too low can end at a quoted trailer. The connection is no longer closed.

The framer still stops waiting for a BodyLength that is too high, once the fields lead to a CheckSum with a new start behind it. That is now only a matter of time: if it guesses wrongly, the message is garbled, and is asked for.

| Option that lost | Why |
| --- | --- |
| Close the connection behind any unknown tag | It sets off cancel-on-disconnect for firms whose garbled messages are ignored today. And Text with a separator in it quotes as well as a data field |
| Ask the TestRequest behind any garbled byte | A firm that ends each message with a line end would never get one through |
| Always wait for the BodyLength | A quiet firm would be timed out for one bad message |

**A firm's own data field** cannot be told from a number that is followed by a text. If the number, taken as a length, ends at a separator and takes in anything but further ignored fields, the message has two readings, and gets a Reject.

**Cost.** A garbled order takes one more round trip, and the messages behind it are resent. An order such as `5001=7|5002=ab|59=3|`, where that fit is chance, is now rejected.

**Tests.** `ExactOrdersTest`, with 600 seeded cases of data, damage and splits. It replaces `FixFramerTest.aGarbledMessageWithADataField...`, which demanded the close: it demands that the quoted order is never entered, and also that the real one is.

## What a model that tested this fix found

All three were shown on real processes, and each has a case in `ExactOrdersTest` that failed before.

| Find | What happened | Fix |
| --- | --- | --- |
| parley-5 | A BodyLength that was too low ended at a quoted trailer with the right sum. The outer order was rejected, and the quoted one entered | A standard data field that reaches beyond its message raises the TestRequest too |
| parley-6, new | If the answer was garbled too, the session was deaf until it timed out | The question is asked again at the next message behind further garbled bytes. So a garbled order can bring it twice |
| parley-7, new | `8014=89` in a Logon was taken for the length of the next field | The venue's own fields are neither lengths nor data |

**Left.** parley-5 with a firm's own data field. It takes an engine that miscounts BodyLength and a text whose author has foreseen the sum, and those bytes are exactly two well-formed messages.
