/** Tables in Kafka's terms: topic names, bare offsets and leader epochs. */
package io.lodestar.kafka.table;
