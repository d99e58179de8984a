# dial-9, witness-2 and till-9: the API's "now" was not the venue's date

Found on real processes by three models, which tested the back office, the promises and shared accounts.

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| dial-9 | A ticker lacked the latest trades, or all of them | It went by the API's own clock | `MarketFollower` asks order management for the date every 2 s | `MarketHistoryTest.thePresentIsTheVenuesDateAndNotThisHostsTime` |
| witness-2 | After a stall of 0.8 s, `/v1/time` was as far behind, and fresh orders expired | An answer's date was paired with the moment of its arrival | `VenueDate` takes an answer as the span from sending to arrival, and keeps an earlier reading that fits it | `VenueDateTest` |
| till-9 | `/v1/time` failed while `oms-1` was away | It always asked that group | Any group that has accounts answers, as for the instruments (`AnyGroup`) | `ApiOutageTest.itAnswersForTheOtherGroups` |

**Not changed.** If an API's very first answer is slow, its date is behind by that much until the next. Until rules 8 have started, tickers go by the API's clock.
A page of history without `from` still starts 24 hours before that clock's time.
