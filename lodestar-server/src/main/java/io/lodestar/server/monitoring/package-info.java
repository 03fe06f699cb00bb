/** Prometheus metrics, health checks and the status page. */
package io.lodestar.server.monitoring;
