/** Kafka in place of the built-in bus. */
@NullMarked
package io.kestrel.kafka;

import org.jspecify.annotations.NullMarked;
