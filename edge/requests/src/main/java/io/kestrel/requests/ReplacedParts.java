package io.kestrel.requests;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The latest parts that have made way for others. They are no longer listed and count as no copy, but a reader that has listed one can
 * still read it. Their files are drafts, so none outlasts a restart.
 */
final class ReplacedParts {
    /** A ledger replaces about two for each time that it has been away. */
    private static final int MOST = 64;

    private final Map<Part, Drafts> oldestFirst = new LinkedHashMap<>();

    /** Takes the files over. */
    synchronized void add(Part part, Drafts files) throws IOException {
        delete(part::equals);
        if (oldestFirst.size() == MOST) {
            delete(parts().get(0)::equals);
        }
        oldestFirst.put(part, files);
    }

    synchronized List<Part> parts() {
        return new ArrayList<>(oldestFirst.keySet());
    }

    synchronized Optional<Drafts> filesOf(Part part) {
        return Optional.ofNullable(oldestFirst.get(part));
    }

    synchronized void delete(Predicate<Part> unwanted) throws IOException {
        for (Part part : parts()) {
            if (unwanted.test(part)) {
                Drafts files = requireNonNull(oldestFirst.remove(part));
                files.close();
                Shelf.deleteDayIfEmpty(files.requests());
            }
        }
    }
}
