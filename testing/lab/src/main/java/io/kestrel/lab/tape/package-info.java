/** Timed requests: the file format and the generator. */
@NullMarked
package io.kestrel.lab.tape;

import org.jspecify.annotations.NullMarked;
