package io.kestrel.gateway.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextMemoryTest {
    @ParameterizedTest
    @CsvSource({"1024, 64", "4096, 256", "1048576, 2048"})
    void socketsWithoutAKeyGetASmallPartOfTheDescriptors(long openFiles, int strangers) {
        assertThat(TextMemory.of(1L << 30, openFiles).strangersPerPort()).isEqualTo(strangers);
    }
}
