# A FIX logon for a broker's account got no Logout (links-10)

**Found by** a model that tested the clients and connectors.

**How it showed.** The socket just closed, so an initiator tried again for ever with no cause.

**Cause.** FIX is silent about `superseded`, because an initiator's own abandoned logon can oust it, and it must then try again. A broker's claim gave the same outcome.

**Fix.** Under rules 6 the refusal has a bit that says that a broker holds the account, and that gets a Logout.

**Test.** `DropCopyTest.itWorksForABrokersAccountWhoseTradeKeyIsToldWhyItDoesNot`.

**Cost.** One bit in a report that only gateways use.
