# A key file with a byte order mark was refused

Noted by a model that tested the operator's tools. `--key-file` said `not a key` for a file that an editor had saved as UTF-8 with a mark.

**Cause.** The file is read as bytes, and only white space was stripped.

**Fix.** The mark is skipped. `cluster.secret` is read as before: every key derives from its bytes, so a cluster whose secret has a mark would lose them all.

**Test.** `KeyFileTest`, which failed without the fix. There is no cost.
