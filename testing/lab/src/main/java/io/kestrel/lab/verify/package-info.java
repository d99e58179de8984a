/** Checks a running cluster against itself. */
@NullMarked
package io.kestrel.lab.verify;

import org.jspecify.annotations.NullMarked;
