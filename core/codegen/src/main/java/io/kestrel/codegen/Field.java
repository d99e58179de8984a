package io.kestrel.codegen;

import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.TypeName;
import java.util.List;
import java.util.Locale;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.VariableElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeKind;

/** A field of a message, and the code that depends on its type. Generated methods call the message {@code m}. */
record Field(VariableElement element) {
    String name() {
        return element.getSimpleName().toString();
    }

    TypeName type() {
        return TypeName.get(element.asType());
    }

    boolean is(TypeKind kind) {
        return element.asType().getKind() == kind;
    }

    boolean isEnum() {
        return !constants().isEmpty();
    }

    List<? extends Element> constants() {
        return element.asType() instanceof DeclaredType declared
                ? declared.asElement().getEnclosedElements().stream()
                        .filter(member -> member.getKind() == ElementKind.ENUM_CONSTANT)
                        .toList()
                : List.of();
    }

    /** The generated array of an enum's constants. */
    String table() {
        return name().toUpperCase(Locale.ROOT) + "_VALUES";
    }

    String asNumber() {
        return isEnum()
                ? "m." + name() + ".ordinal()"
                : is(TypeKind.BOOLEAN) ? "(m." + name() + " ? 1 : 0)" : "m." + name();
    }

    CodeBlock zero() {
        return isEnum()
                ? CodeBlock.of("$T.$L", type(), constants().get(0))
                : CodeBlock.of(is(TypeKind.BOOLEAN) ? "false" : "0");
    }

    /** Storing a reference into an old object costs the collector a fence, so an enum is stored only if it differs. */
    CodeBlock assign(CodeBlock value) {
        return isEnum()
                ? CodeBlock.of("$1T $2L = $3L;\nif (m.$2L != $2L) m.$2L = $2L;\n", type(), name(), value)
                : CodeBlock.of("m.$L = $L;\n", name(), value);
    }
}
