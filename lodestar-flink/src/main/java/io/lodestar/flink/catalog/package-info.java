/** The Flink catalog of a cluster's tables. */
package io.lodestar.flink.catalog;
