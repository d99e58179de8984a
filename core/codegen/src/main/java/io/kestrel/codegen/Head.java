package io.kestrel.codegen;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** A flag or an enum in a message's head byte. The enum at bit 0 is the message's kind. */
@Retention(RetentionPolicy.SOURCE)
@Target(ElementType.FIELD)
public @interface Head {
    /** The lowest of its bits. */
    int bit();

    int width() default 1;

    /** The kinds that have it; by default all. */
    String[] in() default {};

    /** An object that writes and reads the head, and fields of its own behind it: {@code write(head, out)}, {@code read(in)}. */
    @Retention(RetentionPolicy.SOURCE)
    @Target(ElementType.FIELD)
    @interface Extension {}

    /** A kind that is sent as another, with more fields. The first of those is never zero, and tells them apart. */
    @Retention(RetentionPolicy.SOURCE)
    @Target(ElementType.FIELD)
    @interface SentAs {
        String value();
    }
}
