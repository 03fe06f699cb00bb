/** The gateways that share the partitions. */
package io.lodestar.kafka.cluster;
