/** Faults dealt to real processes under load, each with proof that it reached its situation. */
@NullMarked
package io.kestrel.lab.drill;

import org.jspecify.annotations.NullMarked;
