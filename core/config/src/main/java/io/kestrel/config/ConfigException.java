package io.kestrel.config;

/** A cluster's file is wrong. The message gives the file, line, key and cause. */
public final class ConfigException extends IllegalArgumentException {
    public ConfigException(String message) {
        super(message);
    }
}
