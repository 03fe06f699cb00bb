/** What simulated clients sent and received. The package {@code verify} checks it. */
package io.lodestar.testkit.simulation.check;
