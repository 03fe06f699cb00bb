/** The clock, threads and network, as interfaces that the simulator replaces. */
package io.lodestar.core.runtime;
