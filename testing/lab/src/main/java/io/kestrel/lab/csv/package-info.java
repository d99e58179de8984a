/** Large tables of whole numbers and words, as CSV files and in memory. */
@NullMarked
package io.kestrel.lab.csv;

import org.jspecify.annotations.NullMarked;
