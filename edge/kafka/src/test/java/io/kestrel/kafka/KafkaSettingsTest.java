package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaSettingsTest {
    private static final String SETTING = "security.protocol=PLAINTEXT\n";

    @Test
    void aByteOrderMarkIsNoPartOfTheFirstSetting(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("kafka.properties"), (char) 0xFEFF + SETTING);

        assertThat(KafkaSettings.read("", "", file).client()).isEqualTo(Map.of("security.protocol", "PLAINTEXT"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ISO-8859-1", "UTF-16"})
    void aFileInAnotherEncodingIsNamed(Charset encoding, @TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("kafka.properties"), "# Börse\n" + SETTING, encoding);

        assertThatThrownBy(() -> KafkaSettings.read("", "", file)).hasMessageStartingWith(file + " is not UTF-8");
    }
}
