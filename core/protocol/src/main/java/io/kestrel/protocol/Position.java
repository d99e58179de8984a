package io.kestrel.protocol;

/**
 * A point in a stream: just after message {@code id}.
 *
 * @param checksum the CRC-32C of every message up to here, length bytes included, however they were cut into blocks
 */
public record Position(long id, int checksum) {
    public static final Position START = new Position(0, 0);
}
