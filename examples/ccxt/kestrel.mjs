// Lets stock CCXT trade for a shared account. An order's ID is its client order ID, so CCXT's own retries are safe.
import ccxt from 'ccxt';
import { v7 as newId } from 'uuid';

const ERRORS = {
  insufficient_funds: ccxt.InsufficientFunds,
  not_open: ccxt.OrderNotFound,
  not_found: ccxt.OrderNotFound,
  other_content: ccxt.DuplicateOrderId,
  malformed: ccxt.BadRequest,
};
const ERRORS_BY_STATUS = {
  401: ccxt.AuthenticationError,
  403: ccxt.PermissionDenied,
  409: ccxt.InvalidOrder,
  429: ccxt.RateLimitExceeded,
  503: ccxt.ExchangeNotAvailable,
};
const STATUSES = { pending: 'open', open: 'open', filled: 'closed', cancelled: 'canceled', refused: 'rejected' };
const TIFS = { GTC: 'gtc', IOC: 'ioc', FOK: 'fok', PO: 'post' };

/** new Kestrel({ apiKey: TRADE_KEY, urls: { api: 'http://127.0.0.1:7041/v1/' } }) */
export default class Kestrel extends ccxt.Exchange {
  describe() {
    return this.deepExtend(super.describe(), {
      id: 'kestrel',
      name: 'Kestrel',
      rateLimit: 20,
      precisionMode: ccxt.TICK_SIZE,
      requiredCredentials: { apiKey: true, secret: false },
      options: { maxRetriesOnFailure: 20, maxRetriesOnFailureDelay: 250 },
      has: {
        spot: true,
        cancelAllOrders: true,
        cancelOrder: true,
        createMarketOrder: false,
        createOrder: true,
        editOrder: false,
        fetchBalance: true,
        fetchCurrencies: false,
        fetchOpenOrders: true,
        fetchOrder: true,
        fetchOrderBook: true,
        fetchTicker: false,
        fetchTrades: false,
      },
    });
  }

  sign(path, api, method, params) {
    const headers = { 'Content-Type': 'application/json' };
    if (api === 'private') {
      this.checkRequiredCredentials();
      headers.Authorization = `Bearer ${this.apiKey}`;
    }
    return method === 'GET'
      ? { url: `${this.urls.api}${path}?${this.urlencode(params)}`, method, headers }
      : { url: this.urls.api + path, method, headers, body: this.json(params) };
  }

  handleErrors(status, reason, url, method, headers, body, answer) {
    if (answer?.code !== undefined) {
      const Failure = ERRORS[answer.code] ?? ERRORS_BY_STATUS[status] ?? ccxt.ExchangeError;
      throw Object.assign(new Failure(`${this.id} ${answer.code}: ${answer.error}`), { final: answer.final });
    }
  }

  async fetchMarkets() {
    const { instruments } = await this.request('instruments', 'public');
    const limit = (text) => this.parseNumber(text) || undefined;
    return instruments.filter((listed) => !listed.retired).map((listed) => this.safeMarketStructure({
      id: listed.symbol,
      symbol: `${listed.base}/${listed.quote}`,
      base: listed.base,
      quote: listed.quote,
      baseId: listed.base,
      quoteId: listed.quote,
      type: 'spot',
      spot: true,
      active: listed.state === 'open',
      maker: Number(listed.maker_bps) / 10_000,
      taker: Number(listed.taker_bps) / 10_000,
      precision: { price: this.parseNumber(listed.tick), amount: this.parseNumber(listed.lot) },
      limits: {
        amount: { min: limit(listed.min_quantity), max: limit(listed.max_quantity) },
        cost: { min: limit(listed.min_value), max: limit(listed.max_value) },
      },
      info: listed,
    }));
  }

  async fetchOrderBook(symbol, limit = 20) {
    await this.loadMarkets();
    const book = await this.request('book', 'public', 'GET', { symbol: this.marketId(symbol), depth: limit });
    return this.parseOrderBook(book, symbol, this.safeInteger(book, 'time'), 'bids', 'asks', 'price', 'quantity');
  }

  async fetchBalance() {
    const info = await this.request('balances', 'private');
    const held = info.balances.map(({ asset, available, frozen }) => [asset, { free: available, used: frozen }]);
    return this.safeBalance({ ...Object.fromEntries(held), info });
  }

  /** Parameters that CCXT does not define go to the venue as they are, which refuses those that it does not know. */
  async createOrder(symbol, type, side, amount, price, params = {}) {
    const {
      client_order_id,
      clientOrderId = client_order_id,
      postOnly,
      timeInForce = postOnly ? 'PO' : 'GTC',
      ...others
    } = params;
    if (type !== 'limit' || !(timeInForce in TIFS) || (postOnly && !['GTC', 'PO'].includes(timeInForce))) {
      throw new ccxt.NotSupported(`${this.id} takes limit orders that are one of ${Object.keys(TIFS).join(', ')}`);
    }
    await this.loadMarkets();
    const terms = {
      symbol: this.marketId(symbol),
      side,
      price: this.priceToPrecision(symbol, price),
      quantity: this.amountToPrecision(symbol, amount),
      tif: TIFS[postOnly ? 'PO' : timeInForce],
    };
    return this.parseOrder({ ...terms, ...(await this.submit('orders', { ...terms, ...others }, clientOrderId)) });
  }

  /** The order may still fill first, so only fetchOrder gives its status. */
  async cancelOrder(id) {
    return this.safeOrder({ id, clientOrderId: id, info: await this.submit('cancel', { target: id }) });
  }

  async cancelAllOrders(symbol) {
    await this.loadMarkets();
    const terms = symbol === undefined ? {} : { symbol: this.marketId(symbol) };
    return [this.safeOrder({ info: await this.submit('cancel-all', terms) })];
  }

  async fetchOrder(id) {
    await this.loadMarkets();
    let found = await this.request('order', 'private', 'GET', { client_order_id: id });
    while (found.status === 'searching') {
      found = await this.request('order', 'private', 'GET', { client_order_id: id, after: found.next });
    }
    return this.parseOrder(found);
  }

  async fetchOpenOrders(symbol) {
    await this.loadMarkets();
    const orders = [];
    for (let page = { next: '0', more: true }; page.more; ) {
      page = await this.request('orders', 'private', 'GET', { after: page.next });
      orders.push(...page.orders.map((order) => this.parseOrder({ ...order, status: 'open' })));
    }
    return this.filterBySymbol(orders, symbol && this.symbol(symbol));
  }

  parseOrder(order) {
    return this.safeOrder({
      id: order.client_order_id,
      clientOrderId: order.client_order_id,
      symbol: this.safeSymbol(order.symbol),
      type: order.order_type,
      side: order.side,
      status: STATUSES[order.status],
      price: order.price,
      average: order.average_price,
      amount: order.quantity,
      filled: order.filled,
      // The venue does not say how large a cancelled order was.
      remaining: order.status === 'cancelled' ? undefined : order.open,
      cost: order.value,
      fees: order.fees?.map(({ asset, amount }) => ({ currency: asset, cost: amount })),
      info: order,
    });
  }

  /** Unless an error is `final`, the request may have taken effect: look it up by the error's `clientOrderId`. */
  async submit(path, terms, clientOrderId = newId()) {
    try {
      return await this.request(path, 'private', 'POST', { ...terms, client_order_id: clientOrderId });
    } catch (error) {
      throw Object.assign(error, { clientOrderId });
    }
  }
}
