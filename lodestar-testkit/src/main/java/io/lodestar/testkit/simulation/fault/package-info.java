/** Random fault schedules, and the command that runs many of them. */
package io.lodestar.testkit.simulation.fault;
