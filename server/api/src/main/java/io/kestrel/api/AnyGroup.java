package io.kestrel.api;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.Venue;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Asks what every order-management group knows, so that a lost one holds up no answer. */
final class AnyGroup {
    private static final long HEAD_START_MS = 250;
    private static final ExecutorService READERS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("any-group", true));

    private AnyGroup() {}

    /** The first is preferred, so that answers agree about a change that has yet to reach them all. */
    static <T> T ask(Venue venue, String what, Function<OmsClient, T> question) {
        OmsClient first = venue.groups().get(0);
        Future<T> firsts = READERS.submit(() -> question.apply(first));
        try {
            try {
                return firsts.get(HEAD_START_MS, TimeUnit.MILLISECONDS);
            } catch (ExecutionException | TimeoutException e) {
                return READERS.invokeAny(venue.groups().stream()
                        .<Callable<T>>map(
                                group -> group.equals(first) ? firsts::get : () -> question.apply(ifSetUp(group)))
                        .toList());
            }
        } catch (ExecutionException e) {
            throw new KestrelException("no group gives " + what + ": " + e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new KestrelException("interrupted while reading " + what, e);
        }
    }

    /** A new group gets the market, and has its date checked, before its first account. */
    private static OmsClient ifSetUp(OmsClient group) {
        if (group.venue().accounts().isEmpty()) {
            throw new KestrelException("a group without accounts may not be set up");
        }
        return group;
    }
}
