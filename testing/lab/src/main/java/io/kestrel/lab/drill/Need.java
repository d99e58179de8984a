package io.kestrel.lab.drill;

import java.nio.file.Files;

/** What a drill needs beyond Java. */
public enum Need {
    NOTHING(""),
    ROOT("root, to mount a file system"),
    FAKETIME("libfaketime");

    private final String description;

    Need(String description) {
        this.description = description;
    }

    public String description() {
        return description;
    }

    public boolean isMet() {
        return switch (this) {
            case NOTHING -> true;
            case ROOT -> System.getProperty("user.name").equals("root");
            case FAKETIME -> Files.exists(ClockJump.LIBRARY);
        };
    }
}
