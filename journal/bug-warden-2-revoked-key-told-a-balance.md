# warden-2: a gateway that was behind answered the queries of a revoked key

Found by a model that tested keys. A gateway learns of a revocation from the reports, while queries go to the leader by another link and named no key. After a pause, the gateway told a revoked key a balance from after its revocation.

**Fix.** Once rules 8 have started, each query of a trade, watch or broker key goes inside `OmsCall.AskAs`, and order management judges the key in the same step. So do the queries for a snapshot.

| Option | Why not |
| --- | --- |
| Hold each reply until the reports have caught up with it | Every query would wait for a busy gateway's lag |
| Ask about the key after each reply | A second round trip, and no such query existed for a broker's key |

The inner query is carried as bytes. As a nested message, a trader could have sent thousands of levels and overflowed the decoder's stack.

**Cost.** Until rules 8 have started, each query is preceded by one that asks for the rules.

**Test.** `RevokedKeyTest.aGatewayThatIsBehindInTheReportsTellsItNoBalance`.
