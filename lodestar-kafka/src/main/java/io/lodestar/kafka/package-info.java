/** A read-only gateway that serves tables to Kafka consumers. */
package io.lodestar.kafka;
