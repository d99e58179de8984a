# warden-1: one trade key fills an API's heap

Found by a model that tested keys and sessions on 0.7.0.

**How it showed.** A caller padded its `Authorization` header with other blanks in each call. Every call got 401 or 429, and after 62,000 of them, in 25 s, an API with 512 MiB ended with `OutOfMemoryError`. A revoked key did as well.

**Cause.** `GenuineKeys` kept a proved key under the header's text, and the parser strips blanks. So one key had any number of entries of up to 8 KiB, and the cache was bounded only by their count.

**Fix.** A key is kept under its one proper text. Another spelling finds nothing, and is proved by a replica like a key that is new. Parsing before the lookup would also do, but would cost every order a regular expression.
The count now follows the heap too, so that the cache takes at most a sixteenth of it.

**The same kind.** The API's other maps are keyed by a parsed identity, an address, a listed instrument or a consumer with a session, and each has a bound.

**Test.** `GenuineKeysTest`.
