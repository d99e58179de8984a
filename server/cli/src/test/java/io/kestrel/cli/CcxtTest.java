package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.platform.real.Keys;
import io.kestrel.testkit.Checkout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The adapter in examples/ccxt, under the release of CCXT that npm installs for it. */
class CcxtTest {
    /** The first answer to every request is lost. */
    private static final String LOSSY = """
            import Kestrel from './kestrel.mjs';
            import ccxt from 'ccxt';
            import { v7 } from 'uuid';

            const sent = new Set();
            class Lossy extends Kestrel {
              async fetch(url, method, headers, body) {
                const answer = await super.fetch(url, method, headers, body);
                if (method === 'POST' && !sent.has(body)) {
                  sent.add(body);
                  throw new ccxt.RequestTimeout('lost');
                }
                return answer;
              }
            }
            const venue = new Lossy({ apiKey: process.env.KESTREL_KEY, urls: { api: process.argv[2] } });
            const patient = { valid_ms: 60000 };
            const failure = (call) => call.catch((error) => console.log(error.constructor.name, error.final));

            const { id } = await venue.createOrder('ETH/USD', 'limit', 'buy', 0.5, 3001, patient);
            let order;
            do order = await venue.fetchOrder(id); while (order.status === 'open');
            console.log(order.status, order.amount, order.filled, order.average, order.cost, order.fee.cost, order.fee.currency);
            const own = v7();
            for (const name of ['client_order_id', 'client_order_id', 'clientOrderId']) {
              await venue.createOrder('ETH/USD', 'limit', 'buy', 1, 10, { postOnly: true, [name]: own, ...patient });
            }
            console.log((await venue.fetchOpenOrders()).length, (await venue.fetchBalance()).total.ETH);
            await venue.cancelAllOrders('ETH/USD');
            while ((await venue.fetchOpenOrders('ETH/USD')).length > 0);
            await failure(venue.cancelOrder(id));
            await failure(venue.createOrder('ETH/USD', 'limit', 'buy', 1000, 3000, patient));
            await failure(venue.createOrder('ETH/USD', 'limit', 'buy', 1, 10, { triggerPrice: 5 }));
            await failure(venue.createOrder('ETH/USD', 'market', 'buy', 1));
            """;

    /** Against a server of its own, which plays a proxy and a venue with two books on one pair. */
    private static final String STRICT = """
            import Kestrel from './kestrel.mjs';
            import { createServer } from 'node:http';
            import { json } from 'node:stream/consumers';

            const book = (symbol, base) => ({ symbol, base, quote: 'USD', tick: '1', lot: '1', maker_bps: '0', taker_bps: '20' });
            const open = (id) => ({ client_order_id: id, symbol: 'BTC-USD', side: 'buy', price: '110', open: '1', filled: '1' });
            const pages = {
              instruments: { instruments: [book('ETH-USD', 'ETH'), book('ETH-USD-BLOCK', 'ETH'), book('BTC-USD', 'BTC')] },
              orders: { orders: [open('a'), open('b')], more: false },
            };
            const strays = [];
            const posts = [];
            const server = createServer(async (request, response) => {
              const sent = request.method === 'POST' && await json(request);
              if (sent) posts.push(sent);
              const [status, body] = strays.shift() ?? [200, sent || pages[request.url.split(/[/?]/)[2]]];
              response.writeHead(status, { Connection: 'close' }).end(typeof body === 'string' ? body : JSON.stringify(body));
            });
            await new Promise((listening) => server.listen(0, '127.0.0.1', listening));
            const venue = new Kestrel({ apiKey: 'key', urls: { api: `http://127.0.0.1:${server.address().port}/v1/` } });
            const failure = (call) => call.then(() => console.log('done'), (error) => console.log(error.constructor.name));
            const dateOf = (sent) => parseInt(sent.client_order_id.replace('-', '').slice(0, 12), 16);

            strays.push([200, { ok: true }]);
            console.log(Object.keys(await venue.loadMarkets()).sort().join());
            strays.push([524, '<html>'], [200, '<html>'], [200, {}], [404, { code: 'not_found' }], [200, { client_order_id: 'other' }],
              [409, { code: 'not_open', final: true, client_order_id: 'other' }]);
            await venue.cancelOrderWithClientOrderId('a');
            console.log(posts.length, new Set(posts.map((sent) => sent.client_order_id)).size, posts[0].target);

            strays.push([200, { status: 'maintenance' }], [200, { client_order_id: 'a', status: 'filled' }]);
            console.log((await venue.fetchOrder('a')).status);

            posts.length = 0;
            await failure(venue.createOrder('ETH/USD', 'limit', 'buy', 1, 1));
            await failure(venue.cancelAllOrders('BTC/USD', { trigger: true }));
            await failure(venue.cancelOrder('a', undefined, { clientOrderId: 'b' }));
            await failure(venue.editOrder('a', 'BTC/USD', 'limit', 'buy', 1, 1));
            await failure(venue.fetchOpenOrders('BTC/USD', 1));
            await failure(venue.fetchBalance({ type: 'margin' }));
            await venue.createOrder('ETH-USD', 'limit', 'buy', 1, 1);
            console.log(posts.map((sent) => sent.symbol).join());
            console.log((await venue.fetchOpenOrders('BTC/USD', undefined, 1)).map((order) => `${order.id} ${order.cost}`).join());
            console.log(venue.calculateFee('BTC/USD', 'limit', 'buy', 2000, 3000).currency);

            const trueNow = Date.now;
            venue.enableRateLimit = false;
            Date.now = () => trueNow() + 600_000;
            await venue.cancelAllOrders();
            Date.now = trueNow;
            await venue.cancelAllOrders();
            console.log(dateOf(posts.at(-1)) <= Date.now());
            venue.enableRateLimit = true;
            venue.throttle = async () => { Date.now = () => trueNow() + 600_000; };
            await venue.cancelAllOrders();
            console.log(dateOf(posts.at(-1)) > trueNow());
            server.close();
            """;

    @TempDir
    Path dir;

    @Test
    @Timeout(600)
    void itTakesOnlyTheVenuesOwnAnswersAndGuessesNothing() throws IOException {
        Path program = Files.writeString(installed().resolve("strict.mjs"), STRICT);

        assertThat(node("unused", program))
                .containsExactly(
                        "BTC/USD,ETH-USD,ETH-USD-BLOCK",
                        "7 1 a",
                        "closed",
                        "BadSymbol",
                        "NotSupported",
                        "BadRequest",
                        "NotSupported",
                        "NotSupported",
                        "NotSupported",
                        "ETH-USD",
                        "a undefined",
                        "BTC",
                        "true",
                        "true");
    }

    @Test
    @Timeout(600)
    void stockCcxtPlacesAndCancels() throws IOException {
        Path example = installed();
        Files.writeString(example.resolve("lossy.mjs"), LOSSY);
        try (var test = new TestCluster(dir.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1").open();
                var seller = new TestTrader(cluster, cluster.tradeKey(2))) {
            String url = new TestApi(test, cluster).url;
            test.ok("add-asset --asset 10 --symbol USD --decimals 6");
            test.ok("add-asset --asset 11 --symbol ETH --decimals 8");
            test.ok("add-instrument --instrument 5 --symbol ETH-USD --base 11 --quote 10 --tick 0.01 --lot 0.0001");
            test.ok("fees --maker-bps 0 --taker-bps 10");
            test.ok("account-mode --account 1 shared");
            test.ok("deposit --account 1 --asset 10 --amount 10000000000 --id cash");
            test.ok("deposit --account 2 --asset 11 --amount 200000000 --id stock");
            seller.sell(5, 300_000, 20_000);
            String key = Keys.format(cluster.tradeKey(1));

            assertThat(node(key, example.resolve("trade.mjs"), url, "ETH/USD", "1.5", "2999.99"))
                    .containsExactly(
                            "open: buy 1.5 ETH/USD at 2999.99",
                            "bids: [[2999.99,1.5]]",
                            "frozen: 4499.985",
                            "canceled, with 0 filled");
            assertThat(node(key, example.resolve("lossy.mjs"), url))
                    .containsExactly(
                            "closed 0.5 0.5 3000 1500 0.0005 ETH",
                            "1 0.4995",
                            "OrderNotFound true",
                            "InsufficientFunds true",
                            "BadRequest true",
                            "NotSupported undefined");
        }
    }

    private Path installed() throws IOException {
        String npm = Programs.find("npm").toString();
        Path example = Files.createDirectory(dir.resolve("example"));
        for (String file : List.of("package.json", "package-lock.json", "kestrel.mjs", "trade.mjs")) {
            Files.copy(Checkout.file("examples/ccxt/" + file), example.resolve(file));
        }
        Run.of(List.of(npm, "ci", "--ignore-scripts", "--no-audit", "--prefix", example.toString()))
                .lines();
        return example;
    }

    private static List<String> node(String key, Path script, String... arguments) {
        List<String> line = new ArrayList<>(
                List.of("env", "KESTREL_KEY=" + key, Programs.find("node").toString(), script.toString()));
        line.addAll(List.of(arguments));
        return Run.of(line).lines();
    }
}
