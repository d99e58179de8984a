package io.kestrel.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ShenandoahTest {
    @Test
    void stateIsEitherRefusedOrReadCorrectly() throws IOException {
        Process java = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-XX:+UseShenandoahGC",
                        "-Xbatch",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Taker.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(java.getInputStream().readAllBytes(), UTF_8);

        assumeFalse(output.contains("Could not create the Java Virtual Machine") || output.contains("not supported"));
        assertThat(output).containsAnyOf("remove -XX:+UseShenandoahGC", "read correctly");
    }

    /** A read, a write to the same place, and then the use of a reference, as when an order leaves its book. */
    static final class Taker {
        private final LongArray array = new Memory(0).array(1);
        private final int[] other = {0};

        private long take(long address) {
            long old = Fields.getLong(address, 0);
            array.putLong(address, 0, 0);
            return old + other[0];
        }

        public static void main(String[] args) {
            Taker taker = new Taker();
            for (int call = 0; call < 50_000; call++) {
                taker.array.set(0, 42);
                if (taker.take(taker.array.edit(0, 1)) != 42) {
                    throw new AssertionError("call " + call + " read the value that was written after it");
                }
            }
            System.out.println("read correctly");
        }
    }
}
