/** Posts trades over JDBC. */
@NullMarked
package io.kestrel.ledger;

import org.jspecify.annotations.NullMarked;
