package io.kestrel.fix;

import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.field.DeliverToCompID;
import quickfix.field.DeliverToLocationID;
import quickfix.field.DeliverToSubID;
import quickfix.field.OnBehalfOfCompID;
import quickfix.field.OnBehalfOfLocationID;
import quickfix.field.OnBehalfOfSubID;

/** Third-party routing: what is sent on behalf of someone is answered to them, and the other way round. */
final class Route {
    /** Each field is answered by the one at the same place from the end. */
    private static final int[] FIELDS = {
        DeliverToCompID.FIELD,
        DeliverToSubID.FIELD,
        DeliverToLocationID.FIELD,
        OnBehalfOfLocationID.FIELD,
        OnBehalfOfSubID.FIELD,
        OnBehalfOfCompID.FIELD
    };

    private Route() {}

    /** The header's {@link Reply#field}s in each reply to this message. Mostly there are none. */
    static String backTo(Inbound message) throws FieldNotFound, IncorrectTagValue {
        String route = "";
        for (int i = 0; i < FIELDS.length; i++) {
            if (message.isSetField(FIELDS[i])) {
                OrderEntry.requireShort(message, FIELDS[i]);
                route += Reply.field(FIELDS[FIELDS.length - 1 - i], message.getString(FIELDS[i]));
            }
        }
        return route;
    }
}
