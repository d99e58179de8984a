package io.kestrel.operations.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFileTest {
    @Test
    void oneThatNotepadHasSavedReadsTheSame(@TempDir Path dir) throws IOException {
        String key = Keys.format(new Keys(Keys.newClusterSecret()).issue(new Identity(Scope.READ, "risk", 1)));
        Path file = Files.writeString(Files.createTempFile(dir, "risk", ".key"), "\uFEFF" + key + "\r\n");

        assertThat(Keys.format(Secrets.readKey(file))).isEqualTo(key);
    }
}
