package io.kestrel.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Marks an assertion as expected to fail, for a bug among the README's known issues. */
public final class KnownBug {
    private KnownBug() {}

    /** The failure's message must contain the {@code symptom}, so that no other fault passes for the bug. */
    public static void expectFailure(String id, String symptom, ThrowingCallable assertion) {
        assertThatThrownBy(assertion, "%s no longer shows: unmark this, and take it out of the known issues", id)
                .isInstanceOf(AssertionError.class)
                .as("the symptom of %s", id)
                .hasMessageContaining(symptom);
    }
}
