package io.kestrel.operations.verify;

import io.kestrel.client.OmsClient;
import io.kestrel.operations.Await;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.OmsReply;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Every order-management group must admit orders by the same instruments, states and settings, and show traders the same. */
public final class AgreementCheck {
    /** For a change that is on its way to a group. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private AgreementCheck() {}

    static String check(List<OmsClient> groups) throws IOException {
        Await.until(PATIENCE, () -> difference(groups).isEmpty());
        difference(groups).ifPresent(cause -> {
            throw new BrokenPromiseException(cause + "; repeat the command that failed, or run kestrel setup");
        });
        return "markets: every order-management group has the same states and settings";
    }

    /** The first that there is. */
    public static Optional<String> difference(List<OmsClient> groups) {
        Map<String, Object> first = groups.size() > 1 ? viewOf(groups.get(0)) : Map.of();
        for (int number = 2; number <= groups.size(); number++) {
            Map<String, Object> other = viewOf(groups.get(number - 1));
            for (String what : Stream.concat(first.keySet().stream(), other.keySet().stream())
                    .toList()) {
                Object own = first.getOrDefault(what, "not listed");
                Object theirs = other.getOrDefault(what, "not listed");
                if (!own.equals(theirs)) {
                    return Optional.of(what + ": " + own + " in oms-1, but " + theirs + " in oms-" + number);
                }
            }
        }
        return Optional.empty();
    }

    private static Map<String, Object> viewOf(OmsClient group) {
        OmsReply.Venue venue = group.venue();
        Map<String, Object> view = new LinkedHashMap<>();
        view.put("the venue's state", venue.state());
        view.put("the default fees", group.fees(0).rates());
        view.put("the default limit of orders a second", venue.ordersPerSecond());
        view.put("the default limit of open orders", venue.openOrdersLimit());
        view.put("the reporting of transfers", venue.reportsTransfers());
        for (OmsReply.Listing listing : Venue.instrumentsOf(group)) {
            view.put("the state of instrument " + listing.instrument().id(), listing.ownState());
            view.put("the rules of instrument " + listing.instrument().id(), listing.rules());
        }
        return view;
    }
}
