/** The record of a run, and the check of every line in it. */
@NullMarked
package io.kestrel.lab.check;

import org.jspecify.annotations.NullMarked;
