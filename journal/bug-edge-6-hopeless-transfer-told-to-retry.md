# With several groups, a transfer that could never succeed was answered "send it again"

Found by a model that tested the HTTP API. An ID that another group had paid, an empty one and one of 129 characters got 503 at every try. With one group they get 409.

**Cause.** Every other group clears an ID before it is paid. `OmsClient.transfer` wrapped any failure of that step in a plain exception, which means "may have been made".

**Fix.** If that group has refused, and the paying group has said that it never paid the ID, the failure is a refusal. If either is silent it stays uncertain.

**Test.** `TransferIdsTest`.
