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
/** By path, a field that the API's answer always has. A call that names an ID gets that back. */
const ANSWER_FIELDS = { instruments: 'instruments', book: 'bids', balances: 'balances', orders: 'orders' };
/** Parameters that CCXT itself uses. */
const RETRY_PARAMS = ['maxRetriesOnFailure', 'maxRetriesOnFailureDelay'];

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

  /** Anything but the API's answer to this very call is as a lost answer, so CCXT sends the call again. */
  handleErrors(status, reason, url, method, headers, body, answer, requestHeaders, requestBody) {
    const { pathname, searchParams } = new URL(url);
    const isPost = method === 'POST';
    const id = isPost ? JSON.parse(requestBody).client_order_id : searchParams.get('client_order_id');
    const field = id ? 'client_order_id' : !isPost && ANSWER_FIELDS[pathname.split('/').at(-1)];
    const isApis = answer instanceof Object
      && (status === 200 ? !field || field in answer : typeof answer.final === 'boolean' && 'code' in answer);
    if (!isApis || (id && answer.client_order_id && answer.client_order_id.toLowerCase() !== id.toLowerCase())) {
      const failure = new ccxt.ExchangeNotAvailable(`${this.id} ${url} gave ${status}, but not the API's answer to this call`);
      throw Object.assign(failure, { final: false });
    }
    if (status !== 200) {
      const Failure = ERRORS[answer.code] ?? ERRORS_BY_STATUS[status] ?? ccxt.ExchangeError;
      throw Object.assign(new Failure(`${this.id} ${answer.code}: ${answer.error}`), { final: answer.final });
    }
  }

  /** Returns the parameters, unless one is neither CCXT's own nor among those that are named. */
  only(params, ...known) {
    const unknown = Object.keys(params).filter((name) => ![...known, ...RETRY_PARAMS].includes(name));
    if (unknown.length > 0) {
      throw new ccxt.NotSupported(`${this.id} does not take ${unknown.join(', ')} here`);
    }
    return params;
  }

  /** The one ID that was given, under however many names. */
  oneId(...ids) {
    const [id, ...others] = new Set(ids.filter(Boolean));
    if (others.length > 0) {
      throw new ccxt.BadRequest(`${this.id} was given several IDs for one order`);
    }
    return id;
  }

  /** A pair with several books has no symbol such as ETH/USD. Each of them goes by the venue's own. */
  async fetchMarkets(params = {}) {
    const { instruments } = await this.request('instruments', 'public', 'GET', this.only(params));
    const listings = instruments.filter((listed) => !listed.retired);
    const pairOf = (listed) => `${listed.base}/${listed.quote}`;
    const isAlone = (listed) => listings.every((other) => other === listed || pairOf(other) !== pairOf(listed));
    const limit = (text) => this.parseNumber(text) || undefined;
    return listings.map((listed) => this.safeMarketStructure({
      id: listed.symbol,
      symbol: isAlone(listed) ? pairOf(listed) : listed.symbol,
      base: listed.base,
      quote: listed.quote,
      baseId: listed.base,
      quoteId: listed.quote,
      type: 'spot',
      spot: true,
      active: listed.state === 'open',
      maker: Number(listed.maker_bps) / 10_000,
      taker: Number(listed.taker_bps) / 10_000,
      feeSide: 'get',
      precision: { price: this.parseNumber(listed.tick), amount: this.parseNumber(listed.lot) },
      limits: {
        amount: { min: limit(listed.min_quantity), max: limit(listed.max_quantity) },
        cost: { min: limit(listed.min_value), max: limit(listed.max_value) },
      },
      info: listed,
    }));
  }

  async fetchOrderBook(symbol, limit = 20, params = {}) {
    await this.loadMarkets();
    const query = { ...this.only(params), symbol: this.marketId(symbol), depth: limit };
    const book = await this.request('book', 'public', 'GET', query);
    return this.parseOrderBook(book, symbol, this.safeInteger(book, 'time'), 'bids', 'asks', 'price', 'quantity');
  }

  async fetchBalance(params = {}) {
    const info = await this.request('balances', 'private', 'GET', this.only(params));
    const held = info.balances.map(({ asset, available, frozen }) => [asset, { free: available, used: frozen }]);
    return this.safeBalance({ ...Object.fromEntries(held), info });
  }

  /** Parameters that CCXT does not define go to the venue as they are, which refuses those that it does not know. */
  async createOrder(symbol, type, side, amount, price, params = {}) {
    const {
      client_order_id,
      clientOrderId,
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
    const sent = { ...terms, ...others };
    return this.parseOrder({ ...sent, ...(await this.submit('orders', sent, this.oneId(clientOrderId, client_order_id))) });
  }

  /** CCXT's own would cancel the order and place all of it anew, whatever had filled. */
  async editOrder() {
    throw new ccxt.NotSupported(`${this.id} has no editOrder`);
  }

  /** The order may still fill first, so only fetchOrder gives its status. */
  async cancelOrder(id, symbol, { clientOrderId, ...params } = {}) {
    const target = this.oneId(id, clientOrderId);
    const info = await this.submit('cancel', { ...this.only(params, 'valid_ms'), target });
    return this.safeOrder({ id: target, clientOrderId: target, info });
  }

  async cancelAllOrders(symbol, params = {}) {
    await this.loadMarkets();
    const terms = symbol === undefined ? {} : { symbol: this.marketId(symbol) };
    return [this.safeOrder({ info: await this.submit('cancel-all', { ...this.only(params, 'valid_ms'), ...terms }) })];
  }

  async fetchOrder(id, symbol, { clientOrderId, ...params } = {}) {
    await this.loadMarkets();
    const query = { ...this.only(params), client_order_id: this.oneId(id, clientOrderId) };
    let found = await this.request('order', 'private', 'GET', query);
    while (found.status === 'searching') {
      found = await this.request('order', 'private', 'GET', { ...query, after: found.next });
    }
    return this.parseOrder(found);
  }

  async fetchOpenOrders(symbol, since, limit, params = {}) {
    if (since !== undefined) {
      throw new ccxt.NotSupported(`${this.id} lists open orders without their times, so it takes no since`);
    }
    await this.loadMarkets();
    const wanted = symbol && this.symbol(symbol);
    const orders = [];
    for (let page = { next: '0', more: true }; page.more; ) {
      page = await this.request('orders', 'private', 'GET', { ...this.only(params), after: page.next });
      orders.push(...page.orders.map((order) => this.parseOrder({ ...order, status: 'open' })));
    }
    return this.filterBySymbol(orders, wanted).slice(0, limit);
  }

  parseOrder(order) {
    const parsed = this.safeOrder({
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
    // A list does not say what the fills cost, and CCXT would take them to be at the limit.
    return order.value === undefined && parsed.filled > 0 ? { ...parsed, cost: undefined, average: undefined } : parsed;
  }

  /** Unless an error is `final`, the request may have taken effect: look it up by the error's `clientOrderId`. */
  async submit(path, terms, given) {
    let clientOrderId = given;
    // An ID's date starts its deadline, so it is made after CCXT's throttle. Without msecs, uuid keeps the latest date that it has seen.
    const whenSent = { toJSON: () => (clientOrderId ??= newId({ msecs: Date.now() })) };
    try {
      return await this.request(path, 'private', 'POST', { ...terms, client_order_id: whenSent });
    } catch (error) {
      throw Object.assign(error, { clientOrderId });
    }
  }
}
