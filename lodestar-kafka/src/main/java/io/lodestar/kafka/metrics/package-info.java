/** The gateway's metrics, and their endpoint for Prometheus. */
package io.lodestar.kafka.metrics;
