/** The Flink connector: what its sources, sink and catalog share. */
package io.lodestar.flink;
