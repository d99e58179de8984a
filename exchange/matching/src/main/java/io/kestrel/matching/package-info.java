/** The order books. */
@NullMarked
package io.kestrel.matching;

import org.jspecify.annotations.NullMarked;
