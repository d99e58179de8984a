package io.kestrel.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RecentStringsTest {
    @Test
    void aNameIsMadeOnce() {
        assertThat(decode("results-1")).isSameAs(decode("results-1"));
    }

    @Test
    void textsThatShareASlotStayApart() {
        // The first two have one hash, and so have the next two.
        List<String> texts = List.of("Aa", "BB", "", "\0", "é", "Ã©", "x".repeat(100), "Aa", "é");

        assertThat(texts.stream().map(RecentStringsTest::decode)).containsExactlyElementsOf(texts);
    }

    private static String decode(String text) {
        byte[] bytes = ("<" + text + ">").getBytes(UTF_8);
        return RecentStrings.decode(new UnsafeBuffer(bytes), 1, bytes.length - 2);
    }
}
