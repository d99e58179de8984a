# Transfer IDs that differed in half a character became one

Found by a model that tested the HTTP API. Deposits under `gift-\ud83d`, `gift-\ud83e` and `gift-?` all got 200, and one was paid. A program gets such IDs by cutting a text to a length.

**Cause.** Encoding to UTF-8 turns a lone surrogate into `?`, before any group sees the ID.

**Fix.** `OmsClient`, through which the API, the commands and Java programs all send transfers, refuses an ID that cannot be encoded. The API answers 400.

**Option that lost.** Refusing in `Writer`, for all text. A node cuts a refusal's cause to a length, and would then have stopped on its own message.

**Test.** `TransferIdsTest`.

**Left.** An ID that was sent like this before is stored with `?`. A retry is now refused, and `history` shows the payment.
