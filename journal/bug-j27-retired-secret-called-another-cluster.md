# J27: a key of a retired secret was said to be for another cluster

Noted by a model that tested release 0.5.0.

**Cause.** A fully retired secret is deleted, so the handshake cannot tell its tag from a stranger's, and the refusal named only the second cause.

**Fix.** The refusal names both. It still starts with `other cluster`, which clients and `Vouchers` match.

**Test.** `HandshakeTest` checks the words. It fails on the old ones.
