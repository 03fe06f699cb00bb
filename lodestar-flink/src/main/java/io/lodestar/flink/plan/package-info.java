/** What the connector can learn about a job's plan, and which plans it admits. */
package io.lodestar.flink.plan;
