/** Runs production servers and clients on one thread, with faults, all decided by one seed. */
package io.lodestar.testkit.simulation;
