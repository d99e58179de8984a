package io.kestrel.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqliteFileTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "ledger.db",
                "./ledger.db",
                "~/ledger.db",
                "file:ledger.db",
                "file:",
                ":memory:",
                "file::memory:?cache=shared",
                ":resource:ledger.db",
                "file:DIR/x.db?mode=memory",
                "file:DIR/x.db?vfs=memdb",
                "file:DIR/x.db?nolock=1",
                "file:DIR/x.db#part",
                "file://otherDIR/x.db",
                "file:DIR/x%00.db",
                "DIR/x.db?synchronous=off",
                "DIR/x.db?password=hunter2"
            })
    void aUrlThatMayNotBeOneLastingFileIsRefused(String name) {
        assertThatThrownBy(() -> Database.of(ledger(name.replace("DIR", dir.toString()))))
                .hasMessageContainingAll("jdbc_url", "/WHOLE/PATH", "the file that has its rows")
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void everySpellingLeadsToTheFileThatSqliteOpens() throws Exception {
        Path file = dir.toRealPath().resolve("real/a b#%41.db");
        Files.createDirectory(dir.resolve("real"));
        Path folderLink = Files.createSymbolicLink(dir.resolve("folder"), Path.of("real"));
        Path fileLink = Files.createSymbolicLink(dir.resolve("link.db"), Path.of("folder/a b#%41.db"));

        for (String name : List.of(
                fileLink.toString(),
                file + " ",
                file.toUri().toString(),
                "file:" + file.toUri().getRawPath(),
                folderLink + "/../real/a b#%41.db")) {
            assertThat(SqliteFile.of(ledger(name))).as(name).contains(file);
            try (Connection connection = Database.of(ledger(name)).connect()) {
                assertThat(Sql.list(connection, "SELECT file FROM pragma_database_list", row -> row.getString(1)))
                        .containsExactly(file.toString());
            }
        }
    }

    @Test
    void aFileWithTwoNamesOrAFolderIsRefused() throws IOException {
        Path second = Files.createLink(dir.resolve("second.db"), Files.createFile(dir.resolve("first.db")));

        for (Path path : List.of(second, dir)) {
            assertThatThrownBy(() -> SqliteFile.claim(ledger(path.toString())))
                    .hasMessageContaining("must be a plain file with no other hard link");
        }
    }

    private NodeConfig ledger(String name) {
        return new NodeConfig(
                "ledger-1", NodeConfig.LEDGER, new Address("127.0.0.1", 1), dir, 64, SqliteDatabase.PREFIX + name);
    }
}
