package io.kestrel.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.protocol.Asset;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What callers are told to send. */
class DescriptionTest {
    private static final Asset DOLLAR = Asset.named(1, "USD", 2);

    @Test
    void itHasEveryRouteWithItsFieldsAndNoOther(@TempDir Path folder) throws Exception {
        try (var history = new MarketHistory(folder)) {
            List<ApiRoute> routes = Api.routes(
                    () -> {
                        throw new AssertionError("the description needs no cluster");
                    },
                    history,
                    new MarketFollower(history, () -> Undone.NOTHING));
            JsonNode description = ((ApiRoute.Handler) routes.get(0).handler()).answer(null, new CallFields(Map.of()));

            assertThat(description.findValues("operationId")).hasSameSizeAs(routes);
            for (ApiRoute route : routes) {
                JsonNode call = description
                        .get("paths")
                        .get(route.path())
                        .get(route.method().toLowerCase(Locale.ROOT));
                Set<String> fields = new HashSet<>(call.path("parameters").findValuesAsText("name"));
                call.at("/requestBody/content/application~1json/schema/properties")
                        .fieldNames()
                        .forEachRemaining(fields::add);
                assertThat(fields).as(route.path()).isEqualTo(route.fields());
                assertThat(call.has("security")).isEqualTo(route.access() != ApiRoute.Access.ANYONE);
            }
        }
    }

    @Test
    void anAmountIsExact() {
        assertThat(Catalogue.units(DOLLAR, "-1.500")).isEqualTo(-150);
        assertThat(Catalogue.units(DOLLAR, "92233720368547758.07")).isEqualTo(Long.MAX_VALUE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"0", "-0.00", "1.005", "1e2", "+1", ".5", "", "92233720368547758.08", "-92233720368547758.08"})
    void anAmountThatWouldHaveToBeGuessedOrRoundedIsRefused(String amount) {
        assertThatThrownBy(() -> Catalogue.units(DOLLAR, amount))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("'amount'");
    }
}
