package io.kestrel.node.common;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import java.util.List;

/** Checks the names and sizes in an operator's request, before any of it is stored. */
final class Names {
    private static final int MAX_MEMBERS = 16;
    private static final int MAX_HOST_CHARS = 255;

    private Names() {}

    /** Why the request is refused, or empty. */
    static String objection(NodeMessage.Control control) {
        if (control instanceof NodeMessage.Revoke revoke
                && !Identity.isSubject(revoke.key().subject())) {
            return Identity.SUBJECT_RULE;
        }
        if (control instanceof NodeMessage.StartReading start && !start.stream().matches("results-[1-9][0-9]{0,2}")) {
            return "only a results stream can be started";
        }
        if ((control instanceof NodeMessage.ChangeMembers change && !isValid(change))
                || (control instanceof NodeMessage.Invite invite && !areValid(List.of(invite.joiner())))) {
            return "a group has at most " + MAX_MEMBERS + " members, each with a name of 1 to 64 letters, digits or "
                    + ". _ @ -, a host of 1 to " + MAX_HOST_CHARS + " printable characters and a port";
        }
        return "";
    }

    private static boolean isValid(NodeMessage.ChangeMembers change) {
        return areValid(change.members())
                && change.others().stream()
                        .allMatch(other -> other.name().matches("(oms|matching|bus)-[1-9][0-9]{0,2}")
                                && areValid(other.members()));
    }

    private static boolean areValid(List<Member> members) {
        return members.size() <= MAX_MEMBERS
                && members.stream()
                        .allMatch(member -> Identity.isSubject(member.name())
                                && member.address().host().matches("\\p{Graph}{1," + MAX_HOST_CHARS + "}")
                                && member.address().port() > 0
                                && member.address().port() <= 0xFFFF);
    }
}
