package io.kestrel.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FixFramerTest {
    private static final String GOOD = "8=FIX.4.4|9=5|35=0|10=163|";

    /** Cases 2d, 2m and 3e of FIX 4.4's session-level tests. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "\r\n",
                "8=8=FIX.4.",
                "8=FIX.4.4|9=3|35=0|10=163|",
                "8=FIX.4.4|9=7|35=0|10=163|",
                "8=FIX.4.4|9=4000|35=0|10=163|",
                "8=FIX.4.4|9=|35=0|10=163|",
                "8=FIX.4.4|9=x|35=0|10=163|",
                "8=FIX.4.4|35=0|9=5|10=163|",
                "8=FIX.4.4|9=5|35=0|10=63|",
                "8=FIX.4.4|9=5|35=0|10=163",
                "8=FIX.4.4|9=5|35"
            })
    void garbledBytesHideNoMessageHoweverTheyAreSplit(String garbled) {
        for (int readBytes = 1; readBytes < 90; readBytes++) {
            List<String> cut = cut(GOOD + garbled + GOOD, readBytes);

            assertThat(cut).filteredOn(text -> !FixFramer.isGarbled(text)).containsExactly(GOOD, GOOD);
            assertThat(String.join("", cut).replace("?", "")).isEqualTo(GOOD + garbled + GOOD);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "8=FIX.4.2|9=5|35=0|10=161|",
                "8=FIXT.1.1|9=0005|35=0|10=241|",
                "8=FIX.4.4|9=45|35=3|354=26|355=" + GOOD + "|x|10=000|",
                "8=FIX.4.4|9=52|35=3|354=35|355=x|10=000|" + GOOD + "|10=000|"
            })
    void theseAreMessages(String message) {
        for (int readBytes = 1; readBytes < 90; readBytes++) {
            assertThat(cut(message, readBytes)).containsExactly(message);
        }
    }

    @Test
    void aBodyLengthOverTheLimitEndsTheConnection() {
        assertThatThrownBy(() -> cut("8=FIX.4.4|9=4097|", 100)).hasRootCauseMessage("BodyLength must be at most 4096");
    }

    static List<String> cut(String stream, int readBytes) {
        EmbeddedChannel channel = new EmbeddedChannel(new FixFramer());
        for (int at = 0; at < stream.length(); at += readBytes) {
            String read = stream.substring(at, Math.min(stream.length(), at + readBytes));
            channel.writeInbound(Unpooled.copiedBuffer(read.replace('|', '\u0001'), ISO_8859_1));
        }
        List<String> texts = new ArrayList<>();
        channel.inboundMessages().forEach(text -> texts.add(text.toString().replace('\u0001', '|')));
        return texts;
    }
}
