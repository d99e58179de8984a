/** Runs inside the compiler: generates messages' codecs, and refuses code that forgets a case or a field. */
@NullMarked
package io.kestrel.codegen;

import org.jspecify.annotations.NullMarked;
