package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentSettingsTest {
    private final RecentSettings settings = new RecentSettings();
    private final long ann = settings.join();
    private final long bob = settings.join();

    @Test
    void onlyAnothersSettingSinceTheJoinOvertakes() {
        settings.add("halt", ann);
        assertThat(settings.isOvertaken("halt", ann)).isFalse();
        assertThat(settings.isOvertaken("halt", bob)).isTrue();
        assertThat(settings.isOvertaken("limits", bob)).isFalse();
        assertThat(settings.isOvertaken("halt", settings.join())).isFalse();
    }

    @Test
    void aSendersOwnSettingsDoNotHideAnothers() {
        settings.add("register", RecentSettings.STRANGER);
        settings.add("register", bob);
        settings.add("register", bob);

        assertThat(settings.isOvertaken("register", bob)).isTrue();
    }

    @Test
    void whatIsForgottenOvertakesAllWhoHadJoinedAndNobodyElse() {
        settings.add("halt", ann);
        long carol = settings.join();
        for (int account = 0; account < RecentSettings.KEPT; account++) {
            settings.add("limits " + account, ann);
        }

        assertThat(settings.isOvertaken("halt", bob)).isTrue();
        assertThat(settings.isOvertaken("never sent", bob)).isTrue();
        assertThat(settings.isOvertaken("halt", carol)).isFalse();
    }
}
