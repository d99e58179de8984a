package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Scope;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every kind of message under every scope. Giving a scope one more takes a change here too. */
class RightsTest {
    private static final String ANY_CALLER = "Call Credit GetMemory GetRules GetStatus Unsubscribe Watch";
    private static final String PUBLIC = " GetAssets GetCapacities GetInstruments GetRevocations GetVenue";
    private static final String ACCOUNTS =
            " GetAccounts GetBalances GetFees GetNumbers GetOpenOrders GetOrder GetWaiting GetWatch GetSharing GetSharedAnswers GetSharedOrder";

    @Test
    void aGatewayTradesAndReadsWhatTradersMay() {
        assertSends(
                Scope.GATEWAY,
                ANY_CALLER + PUBLIC + ACCOUNTS
                        + " Vouch GetEnd Submit SubscribeAccounts ChangeAccounts Tick DescribeOrders CompleteClaim GetClaim AskAs StoreNotes StoreSaves GetNotes SubmitShared");
        assertReads(Scope.GATEWAY, "reports-1", "book-1");
    }

    @Test
    void aLedgerReadsTheRecordAndMovesCursors() {
        assertSends(
                Scope.LEDGER,
                ANY_CALLER + PUBLIC
                        + " Vouch GetEnd CloseDays GetDate Describe Commit Register Retire ReplaceRegistry GetExtent GetRequestRecord ReleaseRequests");
        assertReads(Scope.LEDGER, "results-1", "trades-1", "changes-1", "requests-1");
    }

    @Test
    void aFeedLearnsNothingOfAnyAccount() {
        assertSends(Scope.FEED, ANY_CALLER + PUBLIC + " Vouch GetEnd");
        assertReads(Scope.FEED, "book-1");
    }

    @Test
    void anApiReadsAndTradesOnlyForSharedAccounts() {
        assertSends(
                Scope.API,
                ANY_CALLER + PUBLIC + ACCOUNTS
                        + " Vouch CloseDays GetDate Describe GetRequestRecord GetBust SubmitShared");
        assertReads(Scope.API, "book-1");
    }

    @Test
    void aPublisherReadsNothing() {
        assertSends(Scope.PUBLISH, ANY_CALLER + " Append Fence Describe");
        assertReads(Scope.PUBLISH);
    }

    @Test
    void accountsAndScrapersSendNothing() {
        Stream.of(Scope.values())
                .filter(scope -> scope.isOfAccount() || scope == Scope.METRICS)
                .forEach(scope -> {
                    assertThat(sentBy(scope)).isEmpty();
                    assertReads(scope);
                });
    }

    private static void assertSends(Scope scope, String names) {
        assertThat(sentBy(scope)).containsExactlyInAnyOrder(names.split(" ", -1));
    }

    private static void assertReads(Scope scope, String... streams) {
        assertThat(Stream.of(
                                "results-1",
                                "trades-1",
                                "changes-1",
                                "requests-1",
                                "reports-1",
                                "book-1",
                                "orders-1-1",
                                "receipts-1-1",
                                "news")
                        .filter(stream -> Rights.toSend(new NodeMessage.Subscribe(1, stream, 0, 1))
                                .include(scope)))
                .containsExactlyInAnyOrder(streams);
    }

    private static List<String> sentBy(Scope scope) {
        return Stream.<Stream<?>>of(
                        samples(NodeMessage.class)
                                .filter(message -> Rights.toSend(message).include(scope)),
                        samples(OmsCall.class)
                                .filter(call -> Rights.toSend(call).include(scope)),
                        samples(BusCall.class)
                                .filter(call -> Rights.toSend(call).include(scope)))
                .flatMap(allowed -> allowed.map(message -> message.getClass().getSimpleName()))
                .toList();
    }

    private static <T> Stream<T> samples(Class<T> family) {
        return kinds(family).map(kind -> family.cast(sample(kind)));
    }

    private static Stream<Class<?>> kinds(Class<?> type) {
        return type.isSealed() ? Stream.of(type.getPermittedSubclasses()).flatMap(RightsTest::kinds) : Stream.of(type);
    }

    private static Object sample(Class<?> kind) {
        Map<Class<?>, Object> blanks = Map.of(long.class, 0L, int.class, 0, boolean.class, false, String.class, "");
        Class<?>[] types = Stream.of(kind.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        try {
            return kind.getDeclaredConstructor(types)
                    .newInstance(Stream.of(types).map(blanks::get).toArray());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
