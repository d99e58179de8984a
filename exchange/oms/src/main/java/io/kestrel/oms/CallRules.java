package io.kestrel.oms;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Note;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Rights;
import io.kestrel.protocol.shared.SharedRequest;
import java.util.List;

/** What keeps a call out of the log. None of it depends on the state. */
final class CallRules {

    /** So that a page of notes fits in a reply. */
    private static final int MAX_NOTE_BYTES = 512 << 10;

    private CallRules() {}

    /** Why the call is refused, or empty. */
    static String objection(Identity caller, boolean query, OmsCall call) {
        if (call instanceof OmsCall.Query != query) {
            return call.getClass().getSimpleName()
                    + (query ? " is a command, not a query" : " is a query, not a command");
        }
        String refusal = Rights.toSend(call).objectionTo(caller);
        if (!refusal.isEmpty()) {
            return refusal;
        }
        if (call instanceof OmsCall.AskAs ask) {
            return ask.asked().map(asked -> objection(caller, true, asked)).orElse("");
        }
        if (call instanceof OmsCall.Admin admin) {
            return caller.equals(admin.by()) ? objection(admin) : "a change must name the key that sends it";
        }
        if ((call instanceof OmsCall.StoreNotes store && hasLongNote(store.notes()))
                || (call instanceof OmsCall.StoreSaves all
                        && all.saves().stream().anyMatch(save -> hasLongNote(save.notes())))) {
            return "a note has at most " + MAX_NOTE_BYTES + " bytes";
        }
        if (call instanceof OmsCall.SubmitShared submit
                && (submit.requests().size() > OmsCall.SubmitShared.MAX_REQUESTS
                        || !submit.requests().stream().allMatch(SharedRequest::isWellFormed))) {
            return "a call has at most " + OmsCall.SubmitShared.MAX_REQUESTS
                    + " requests, and each must be well formed";
        }
        if (call instanceof OmsCall.SetPressure set
                && (set.matchingGroup() < 0 || set.matchingGroup() > Instrument.MAX_MATCHING_GROUP)) {
            return "there is no matching group " + set.matchingGroup();
        }
        if (call instanceof OmsCall.CopyClaim copy
                && (copy.key().scope() != Scope.BROKER
                        || AccountRange.ofSubject(copy.key().subject()).isEmpty())) {
            return "only a broker key has a claim";
        }
        if (call instanceof OmsCall.SetMemory set
                && (set.stateBytes() | set.matchingOrders() | set.matchingGroups()) < 0) {
            return "an amount of memory is negative";
        }
        return "";
    }

    private static boolean hasLongNote(List<Note> notes) {
        for (Note note : notes) {
            if (note.value().capacity() > MAX_NOTE_BYTES) {
                return true;
            }
        }
        return false;
    }

    /** A copy of a setting that has no condition cannot be told from a new one, and would undo what was set in between. */
    private static String objection(OmsCall.Admin admin) {
        String error = objection(admin.change());
        return error.isEmpty()
                        && admin.nextAuditNumber() == 0
                        && admin.change().setting().isPresent()
                ? "a setting must carry the audit trail's next number, as OmsClient.change sends it"
                : error;
    }

    private static String objection(OmsChange change) {
        if (change instanceof OmsChange.SetRules rules && rules.version() > OmsMachine.RULES_VERSION) {
            return "this node knows the rules only up to version " + OmsMachine.RULES_VERSION;
        }
        if (change instanceof OmsChange.Revoke revoke
                && !Identity.isSubject(revoke.key().subject())) {
            return Identity.SUBJECT_RULE;
        }
        int items = 0;
        if (change instanceof OmsChange.Transfer transfer) {
            items = transfer.movements().size();
        } else if (change instanceof OmsChange.ListInstruments list) {
            items = list.instruments().size();
        } else if (change instanceof OmsChange.CopyListings copy) {
            items = copy.assets().size() + copy.listings().size();
        } else if (change instanceof OmsChange.CopySettings copy) {
            items = copy.settings().size();
        } else if (change instanceof OmsChange.SeedLastPrices seed) {
            items = seed.prices().size();
        }
        return items > OmsChange.MAX_ITEMS
                ? "a change has " + items + " items, and the limit is " + OmsChange.MAX_ITEMS
                : "";
    }
}
