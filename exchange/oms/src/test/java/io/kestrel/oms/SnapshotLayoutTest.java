package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.matching.MatchingMachine;
import io.kestrel.testkit.Checkout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A snapshot has a machine's arrays in the order in which its constructors made them, without their names. So the arrays of released
 * layouts must keep that order. A line of the stored lists may change only when a field is renamed or moved to another owner.
 */
class SnapshotLayoutTest {
    private static final int RELEASED_LAYOUT = 12;

    @Test
    void orderManagementKeepsItsReleasedArraysInOrder() throws Exception {
        check(new OmsMachine(1, TestOms.outboxes(new HashMap<>())), "oms");
    }

    @Test
    void soDoesMatching() throws Exception {
        check(new MatchingMachine(1, TestOms.outboxes(new HashMap<>())), "matching");
    }

    private static void check(Object machine, String kind) throws IOException, ReflectiveOperationException {
        List<String> arrays = new ArrayNames(machine).through(RELEASED_LAYOUT);
        String name = kind + "-arrays.tsv";
        Path found = Files.write(Files.createDirectories(Path.of("target")).resolve(name), arrays);

        assertThat(arrays)
                .as("each array's layout and name, which are also in %s", found.toAbsolutePath())
                .containsExactlyElementsOf(Files.readAllLines(Checkout.file("exchange/oms/src/test/fixtures/" + name)));
    }
}
