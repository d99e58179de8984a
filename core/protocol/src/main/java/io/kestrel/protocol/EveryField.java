package io.kestrel.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Marks a method that gives a message another form, such as a row. It compiles only if it mentions each of the message's fields. */
@Retention(RetentionPolicy.SOURCE)
@Target({ElementType.METHOD, ElementType.CONSTRUCTOR})
public @interface EveryField {
    Class<?> of();

    /** The fields that it leaves out on purpose. */
    String[] except() default {};
}
