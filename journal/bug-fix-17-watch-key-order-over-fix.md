# The manual said that a watch key's order closes a FIX session (fix-17)

**Found by** a model that tested FIX.

**How it showed.** A drop copy that sent an order got a BusinessMessageReject, and stayed logged on. Nothing was entered.

**Cause.** The manual described only the other protocols.

**Fix.** The manual now says so. A FIX session that is closed cannot be told why, and a stock engine would log on again and so miss reports. The code is unchanged, so there is no new test.
