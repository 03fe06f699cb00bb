/** The checks of what clients sent and received, in the simulator or on real processes. */
package io.lodestar.testkit.verify;
