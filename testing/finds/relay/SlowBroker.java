import io.kestrel.client.*;
import io.kestrel.platform.*;
import io.kestrel.platform.real.*;
import io.kestrel.protocol.*;
import java.io.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.*;

/** KEY AUTHORITY PORTS FIRST LAST SECONDS RATE FILE. Each order's quantity names it. It writes every answer, and prints what is wrong. */
public class SlowBroker {
    public static void main(String[] a) throws Exception {
        var gateways = Arrays.stream(a[2].split(",")).map(p -> new Address("127.0.0.1", Integer.parseInt(p))).toList();
        int first = Integer.parseInt(a[3]), last = Integer.parseInt(a[4]);
        long[] seen = new long[last + 1], lossesAt = new long[last + 1], sent = new long[last + 1];
        var losses = new AtomicLong(); var open = new AtomicLong(); var out = new PrintWriter(a[7]);
        var listener = new BrokerListener() {
            public void onReport(Report r) {
                if (r.number <= seen[r.account] || (r.number != seen[r.account] + 1 && lossesAt[r.account] == losses.get())) System.out.println("WRONG " + r + " after " + seen[r.account]);
                seen[r.account] = r.number; lossesAt[r.account] = losses.get();
            }
            public void onReportsLost(int group) { losses.incrementAndGet(); }
            public void onEnded(CloseCause cause, String detail) { System.out.println("WRONG ended " + cause + " " + detail); }
        };
        var random = new Random(first);
        try (var broker = Broker.connect(gateways, Keys.parse(a[0]), Tls.trusting(Path.of(a[1])).forced(), BrokerOptions.DEFAULT.withResumeAfter(BrokerCursor.START), listener)) {
            System.out.println("ready");
            for (long end = System.nanoTime() + Long.parseLong(a[5]) * 1_000_000_000; System.nanoTime() < end; Thread.sleep(100)) {
                for (int i = 0; i < Integer.parseInt(a[6]) / 10 && open.get() < 30_000; i++) {
                    int account = first + random.nextInt(last - first + 1); long n = ++sent[account]; open.incrementAndGet();
                    broker.account(account).buy(1, random.nextInt(5), n, TimeInForce.IOC).whenComplete((answer, e) -> {
                        out.println(account + " " + n + " " + (e != null ? n + " unknown" : answer.request() + " " + answer.outcome().label())); open.decrementAndGet(); });
                }
            }
            for (int i = 0; i < 300 && open.get() > 0; i++) Thread.sleep(100);
            System.out.println((open.get() > 0 ? "WRONG " : "") + open + " unanswered, " + losses + " losses");
        }
        out.close();
    }
}
