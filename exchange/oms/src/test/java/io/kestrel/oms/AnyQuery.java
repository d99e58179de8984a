package io.kestrel.oms;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Tag;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** Makes queries of every kind, so that a new kind is covered without a change here. */
final class AnyQuery {
    private static final int MOST_FIELDS = 8;

    private AnyQuery() {}

    /** Each has this number as its first field, which is mostly an account. */
    static List<DirectBuffer> about(int subject) {
        List<DirectBuffer> queries = new ArrayList<>();
        for (Class<?> kind : OmsCall.Query.class.getPermittedSubclasses()) {
            if (kind == OmsCall.AskAs.class) {
                queries.add(OmsCall.CODEC.encode(new OmsCall.AskAs(
                        new Identity(Scope.TRADE, Integer.toString(subject), 1),
                        0,
                        OmsCall.CODEC.encode(OmsCall.GetBalances.of(subject)))));
                continue;
            }
            for (int second : new int[] {0, 1, 20}) {
                Writer out = new Writer().u8(kind.getAnnotation(Tag.class).value());
                if (Stream.of(kind.getRecordComponents()).limit(1).anyMatch(first -> first.getType() == List.class)) {
                    out.varint(1);
                }
                for (int field = 0; field < MOST_FIELDS; field++) {
                    out.varint(field == 1 ? second : subject);
                }
                queries.add(out.view());
            }
        }
        return queries;
    }
}
