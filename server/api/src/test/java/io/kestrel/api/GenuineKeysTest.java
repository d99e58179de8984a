package io.kestrel.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GenuineKeysTest {
    private final Keys keys = new Keys(Keys.newClusterSecret());
    private final GenuineKeys genuine = new GenuineKeys(keys);

    @Test
    void oneKeyTakesOneEntryHoweverItIsPadded() {
        String padded = tradeKey(2);
        assertThat(call(tradeKey(1))).isCompleted();

        for (int i = 0; i < 1_000; i++) {
            String blanks = Integer.toBinaryString(i).replace('0', ' ').replace('1', '\t');
            assertThat(call(blanks + padded)).isCompleted();
        }

        assertThat(genuine.keptKeys()).isEqualTo(2);
    }

    private CompletableFuture<Key> call(String text) {
        CompletableFuture<Key> checked = genuine.check(text);
        genuine.keep(checked);
        return checked;
    }

    private String tradeKey(int account) {
        return Keys.format(keys.issue(new Identity(Scope.TRADE, String.valueOf(account), 1)));
    }
}
