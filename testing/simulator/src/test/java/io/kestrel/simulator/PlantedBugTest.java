package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URLClassLoader;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the checks can fail. */
class PlantedBugTest {
    @ParameterizedTest
    @EnumSource
    @Execution(ExecutionMode.CONCURRENT)
    void isCaught(PlantedBug bug, @TempDir Path folder) throws Exception {
        try (URLClassLoader mutant = Mutant.load(bug, folder)) {
            Runnable check = (Runnable) mutant.loadClass(Check.class.getName())
                    .getConstructor(String.class)
                    .newInstance(bug.name());

            assertThatThrownBy(check::run, "%s goes unnoticed", bug).isInstanceOf(AssertionError.class);
        }
    }

    /** The way into a mutant's own copy of the classes. */
    public record Check(String bug) implements Runnable {
        @Override
        public void run() {
            PlantedBug.valueOf(bug).check().run();
        }
    }
}
