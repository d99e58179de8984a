package io.kestrel.operations;

/**
 * A program gives a group as a list of names and addresses. If a former member's name and address passed to another group,
 * an old list would be a true part of that group's, and nothing could tell. So a name that comes late says which group it is of.
 */
final class JoinerNames {
    private JoinerNames() {}

    static void require(String name, String group) {
        if (!name.startsWith(group + "-")) {
            throw new IllegalArgumentException("the name of a new member of " + group + " must start with " + group
                    + "-, so that it cannot be one that another group has had; rename " + name);
        }
    }
}
