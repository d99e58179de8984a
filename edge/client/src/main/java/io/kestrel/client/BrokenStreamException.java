package io.kestrel.client;

/** What a stream has next does not follow what was read before: IDs are missing, or its checksum differs. */
public final class BrokenStreamException extends KestrelException {
    public BrokenStreamException(String message) {
        super(message);
    }
}
