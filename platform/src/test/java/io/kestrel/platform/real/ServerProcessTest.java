package io.kestrel.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.Scope;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What shows only between processes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServerProcessTest {
    private static final int OPEN_FILES = 400;

    private final Loopback net = new Loopback();
    private final Path folder;
    private final Process child;
    private final BufferedReader output;

    ServerProcessTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        child = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n " + OPEN_FILES + " && exec \"$0\" \"$@\"",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Child.class.getName(),
                        folder.toString(),
                        String.valueOf(net.address.port()))
                .redirectErrorStream(true)
                .start();
        output = child.inputReader();
        assertThat(output.lines().anyMatch(line -> line.contains("child listening")))
                .isTrue();
    }

    @AfterEach
    void stop() throws IOException, InterruptedException {
        child.destroyForcibly().waitFor();
        net.close();
    }

    @Test
    void aDataFolderIsLockedUntilItsProcessDies() throws IOException {
        assertThatThrownBy(() -> FileDisk.lock(folder)).hasMessageContaining("in use by another process");
        child.destroyForcibly();
        FileDisk.lock(folder).close();
    }

    @Test
    void anEscapedExceptionIsLoggedAndHaltsTheProcess() throws InterruptedException {
        Link link = net.connect(Loopback.NODE).awaitOpen();
        net.client.execute(() -> link.send(new UnsafeBuffer(new byte[1])));
        assertThat(child.waitFor()).isEqualTo(1);
        assertThat(output.lines())
                .anyMatch(line -> line.endsWith("stops the process: java.lang.IllegalStateException: planted"));
    }

    @Test
    void connectionsBeyondTheLimitAreToldSo() {
        for (int i = 0; i < OPEN_FILES / 2; i++) {
            net.connect(Loopback.KEYS.issue(new Identity(Scope.TRADE, "1" + i, 1)))
                    .awaitOpen();
        }
        assertThat(net.connect(Loopback.TRADER).awaitClose())
                .isEqualTo("refused: busy: the server has its limit of 200 connections");
    }

    static final class Child extends Recorder {
        public static void main(String[] args) throws IOException {
            try (FileDisk disk = FileDisk.lock(Path.of(args[0]))) {
                EventLoop loop = EventLoop.server("child", Loopback.KEYS, Tls.NONE);
                loop.execute(() -> {
                    loop.network().listen(new Address("127.0.0.1", Integer.parseInt(args[1])), 100, new Child());
                    loop.log("listening, with " + disk);
                });
                loop.awaitEnd();
            }
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            throw new IllegalStateException("planted");
        }
    }
}
