/** Works out balances and statements from the record alone. */
@NullMarked
package io.kestrel.ledger.statement;

import org.jspecify.annotations.NullMarked;
