# `restore` broke a file that began with a byte order mark and `generation`

Found by a model that tested the operator's tools, from an earlier model's lead. The restore wrote a second `generation`, and every command then refused the file.

**Cause.** `ClusterEdits.withGeneration` looked for the line before it had dropped the mark.

**Fix.** It drops the mark first, as `withMove` does.

**Test.** `ClusterFileTest.aGenerationBehindAByteOrderMarkIsReplaced`.
