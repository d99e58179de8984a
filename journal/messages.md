# Declaring each message once

A model's review counted 25 files for a new field of an order, and found two omissions that would compile: `Unanswered` would
resend the order without the field, and `ResendWindows` would call different orders equal. Chains of `instanceof` had the same
fault. A new call to the bus would have retired its consumer, a new query been answered with the venue, and a new log command or
peer's message been dropped.

## Codecs

| Option | Verdict |
| --- | --- |
| SBE or Protocol Buffers | They change stored bytes |
| The reflective `Codec`, as for other messages | It allocates, some 400 bytes for a receipt, and has no head byte |
| A schema file, from which whole classes are generated | The classes are the client's API, and their comments and methods would move out of Java |
| Annotations on the fields, and a processor with JavaPoet | Chosen. A field with no annotation does not compile |

Only the last was built. Twelve kinds of report looked as if they needed twelve layouts, but one order of fields fits them all if
`group` and `sequence` have two places. The generator makes a straight method for each kind. Only a request has a copy and a hash,
since nothing copies or hashes the others. `FlatRequest.read` and `FlatResult.read` stay handwritten: they decline a message with
more bytes than they know. That left one hole, a new field that keeps the last request's value, so `clearAdded` is generated too.

Columns are not generated. Their names are published, and several are worked out from two or three fields. `@EveryField` instead
has the compiler check that the method which makes a row mentions each field, or excepts it by name.

`PreviousBytesTest` loads 0.4.0's own jar, and compares 50,000 seeded messages of each of the five types, written and read, and the
verdict and hash of 50,000 random strings of bytes as requests. There are differences, only in what no release writes:

- An amend's report with a sequence. 0.4.0 would have written it, and not read it.
- A flag of the head on a kind that lacks the flag now reads as false.
- A trade that is cut short after its generation is now malformed.

## Speed

Five alternating runs on an idle 32-core AMD EPYC, of 0c21d149 and of the generated codecs on top of it. Every digest and checksum was the same.

| | Handwritten | Generated |
| --- | --- | --- |
| `exchange/oms/bench burst 0 3 300 300`, second phase: ns a request | 458, 674, 456, 448, 472 | 437, 482, 452, 451, 732 |
| Its bytes allocated a request | 5, 5, 5, 6, 5 | 5, 5, 5, 5, 5 |
| `bench-book --resting 500000 --requests 10000000`: million requests/s | 6.28, 5.29, 5.82, 6.00, 5.74 | 5.97, 6.14, 6.25, 6.28, 4.15 |
| Seconds that the host withheld in that run | 0.67, 0.49, 0.02, 0.02, 0.02 | 0.02, 0.13, 0.02, 0.02, 3.24 |

The medians, 458 against 452 ns and 5.82 against 6.14 million, lie within each other's ranges.

The whole path was timed in four more pairs, with `./kestrel bench --warm-up 10 --seconds 15 --fault none`. Its waits follow
what the host withheld, and show no difference.

| | Handwritten | Generated |
| --- | --- | --- |
| A trade's p50, in ms | 6.3, 6.2, 5.8, 7.3 | 5.6, 6.1, 6.6, 6.5 |
| A trade's p99 | 13.0, 11.7, 11.4, 19.1 | 10.9, 11.4, 12.8, 21.7 |
| The cluster's cores | 14.0, 13.8, 13.6, 14.5 | 13.3, 13.7, 14.4, 14.0 |
| Seconds withheld | 12.8, 0.8, 1.0, 12.7 | 0.5, 0.7, 2.4, 6.3 |

## Missing cases

| Option | Verdict |
| --- | --- |
| Java 21's switch over types | Kestrel runs on 17 |
| A visitor for each family, generated | `OmsChange` had one by hand. A handler needs more than the message, such as a sender, a link or a time, so it costs an object for each message or fields that are set before each call. Log commands and peers' messages are on an order's path |
| A check in Error Prone | The launcher's build leaves that out |
| A javac plugin that checks a chain which ends in `throw new NoOtherCase(x)` | Chosen. It is about 130 lines on javac's public API, costs nothing at run time, and the chains become switches on Java 21 |

The plugin counts a test only if that alone decides its branch, so `x instanceof A && ready` does not cover `A`. It does not
follow an assignment to `x` inside the chain; the exception is then thrown. Chains that pick a few members, or that refuse all the
rest as malformed, such as `Node`'s, are left as they are.
