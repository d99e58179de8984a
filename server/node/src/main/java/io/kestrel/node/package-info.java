/** Assembles one replica of a group. */
@NullMarked
package io.kestrel.node;

import org.jspecify.annotations.NullMarked;
