/** The command that runs the Kafka gateway. */
package io.lodestar.cli.kafka;
