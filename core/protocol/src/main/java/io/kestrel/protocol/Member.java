package io.kestrel.protocol;

import io.kestrel.platform.Address;
import java.util.Collection;

/** One node of a replicated group, with the name that it has in the cluster's file. */
public record Member(String name, Address address) {
    /** Names are unique in a cluster, and addresses are reused. So this tells whether two rolls are of one group. */
    public static boolean shareAName(Collection<Member> some, Collection<Member> others) {
        return some.stream().anyMatch(member -> member.isNamedIn(others));
    }

    /** Whether a roll has this member's name, at any address. */
    public boolean isNamedIn(Collection<Member> roll) {
        return roll.stream().anyMatch(other -> other.name.equals(name));
    }
}
