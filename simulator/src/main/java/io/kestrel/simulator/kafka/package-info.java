/** A bus that fences, and loses its tail, as Kafka does. */
@NullMarked
package io.kestrel.simulator.kafka;

import org.jspecify.annotations.NullMarked;
