// Places a bid with CCXT, and cancels it.
//   npm ci && KESTREL_KEY=$(kestrel key --dir D trade 42) node trade.mjs http://127.0.0.1:7041/v1/ ETH/USD 1.5 2999.99
import Kestrel from './kestrel.mjs';

const [api, symbol, amount, price] = process.argv.slice(2);
const venue = new Kestrel({ apiKey: process.env.KESTREL_KEY, urls: { api } });

const { id } = await venue.createLimitBuyOrder(symbol, amount, price);
for (const open of await venue.fetchOpenOrders(symbol)) {
  console.log(`open: ${open.side} ${open.amount} ${open.symbol} at ${open.price}`);
}
console.log('bids:', JSON.stringify((await venue.fetchOrderBook(symbol)).bids));
console.log('frozen:', (await venue.fetchBalance()).used[venue.market(symbol).quote]);

await venue.cancelOrder(id);
let order = await venue.fetchOrder(id);
while (order.status === 'open') {
  order = await venue.fetchOrder(id);
}
console.log(`${order.status}, with ${order.filled} filled`);
