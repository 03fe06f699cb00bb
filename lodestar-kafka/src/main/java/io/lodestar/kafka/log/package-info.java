/** Record batches, which are encoded once and shared by all consumers. */
package io.lodestar.kafka.log;
