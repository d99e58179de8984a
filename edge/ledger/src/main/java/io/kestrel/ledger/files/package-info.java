/** Files that are written once, and checked wherever they are read. */
@NullMarked
package io.kestrel.ledger.files;

import org.jspecify.annotations.NullMarked;
