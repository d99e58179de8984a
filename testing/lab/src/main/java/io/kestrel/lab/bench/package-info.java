/** Runs a fresh cluster under load and faults, checks it and measures it. */
@NullMarked
package io.kestrel.lab.bench;

import org.jspecify.annotations.NullMarked;
