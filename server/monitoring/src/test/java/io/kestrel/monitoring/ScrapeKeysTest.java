package io.kestrel.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import org.junit.jupiter.api.Test;

class ScrapeKeysTest {
    @Test
    void aRetirementThatOnlyOrderManagementKnowsOfCounts() {
        Keys keys = new Keys(Keys.newClusterSecret());
        Key key = keys.issue(new Identity(Scope.METRICS, "scraper", 1));
        String header = "Bearer " + Keys.format(key);

        assertThat(Endpoints.admit(keys, asked -> "", header)).isEqualTo(key.identity());
        assertThatThrownBy(() ->
                        Endpoints.admit(keys, asked -> asked.equals(key.origin()) ? Endpoints.REVOKED : "", header))
                .hasMessage(Endpoints.REVOKED);
    }
}
