# The CCXT adapter replaced a caller's ID

Found by a model that tested the adapter on a real cluster. It was never released.

**How it showed.** The same `createOrder`, sent twice with the same `client_order_id` among its parameters, left two open orders. With CCXT's name, `clientOrderId`, it left one.

**Cause.** The adapter passes on the venue's own fields, such as `valid_ms`. But it wrote a fresh ID over this one.

**Fix.** It takes the ID under either name. `CcxtTest` sends one order under both.
