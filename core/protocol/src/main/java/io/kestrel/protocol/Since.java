package io.kestrel.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a field that was added in a later version of the protocol. A message from an older writer reads it as zero,
 * false, empty or the first constant, and an older reader ignores it. For a field that may have no value, use a list.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
    int value();
}
