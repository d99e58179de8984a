/** Creates, starts, stops and inspects clusters. */
@NullMarked
package io.kestrel.operations;

import org.jspecify.annotations.NullMarked;
