/** What clients sent and received, and one checker for each promise. */
package io.lodestar.testkit.simulation.check;
