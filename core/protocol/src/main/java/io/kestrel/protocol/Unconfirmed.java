package io.kestrel.protocol;

/** Why a call fails although its change is in force: the standby site lacks it. */
public enum Unconfirmed {
    WITHDRAWAL("withdrawal", "Send it again under the same ID until it is confirmed"),
    REVOCATION("revocation", "Repeat it until it is confirmed");

    public final String text;

    Unconfirmed(String change, String advice) {
        text = "the " + change
                + " has been applied, but the standby site does not have it, so a promotion would undo it. " + advice;
    }
}
