/** The sink for upserts, partial updates and deletes. */
package io.lodestar.flink.plan;
