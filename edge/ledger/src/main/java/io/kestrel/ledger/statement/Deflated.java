package io.kestrel.ledger.statement;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Writer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.UnaryOperator;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterOutputStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Compression of whole buffers. */
final class Deflated {
    private Deflated() {}

    static DirectBuffer compress(DirectBuffer bytes) {
        return through(DeflaterOutputStream::new, bytes);
    }

    static DirectBuffer expand(DirectBuffer bytes) {
        return through(InflaterOutputStream::new, bytes);
    }

    private static DirectBuffer through(UnaryOperator<OutputStream> filter, DirectBuffer bytes) {
        var result = new ByteArrayOutputStream();
        try (OutputStream out = filter.apply(result)) {
            out.write(Writer.copyOf(bytes).byteArray());
        } catch (IOException e) {
            throw new MalformedException("compressed bytes are damaged: " + e.getMessage());
        }
        return new UnsafeBuffer(result.toByteArray());
    }
}
