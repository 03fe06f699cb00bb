/** Clusters of server processes on one machine, and the faults that tests inject into them. */
package io.lodestar.testkit.process;
