/** Connections, and the handlers of Kafka's requests. */
package io.lodestar.kafka.protocol;
