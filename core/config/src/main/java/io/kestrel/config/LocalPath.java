package io.kestrel.config;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads a path that a user has written. What was meant as another place must not become a folder of that name here. */
public final class LocalPath {
    /** A URL, or the HOST:PATH of scp and its like. A colon before a digit is left to names with a time of day. */
    private static final Pattern REMOTE = Pattern.compile("(?s)[^/]*:(?![0-9]).*");

    private LocalPath() {}

    /** A refusal's message is meant to follow the name of the option or key. */
    public static Path parse(String text) {
        if (text.isEmpty() || text.indexOf(0) >= 0) {
            throw new IllegalArgumentException("must be a path");
        }
        if (REMOTE.matcher(text).matches()) {
            throw refusal("must be a path on this machine, not a URL or HOST:PATH");
        }
        if (text.startsWith("~")) {
            throw refusal("must be written out, since only a shell knows what ~ stands for");
        }
        return Path.of(text);
    }

    private static IllegalArgumentException refusal(String cause) {
        return new IllegalArgumentException(cause + ". For a local file or folder of that very name, put ./ before it");
    }
}
