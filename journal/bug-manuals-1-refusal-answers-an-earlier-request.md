# manuals-1: an order that rested was answered with a final refusal

Found by a model that compared the product with the manuals of its libraries. Netty's aggregator refuses a head as soon as it has decoded it. Behind a pipelined order, its 413 or 400 was the first answer on the connection, and so the order's.

**Fix.** The aggregator now passes such a request on as failed, and it is refused in its turn.

**Test.** `ApiPortTest.aRefusalOfAHeadComesAfterTheAnswerToTheRequestBeforeIt`.
