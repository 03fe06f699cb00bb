/** The memory budget of a node. */
package io.lodestar.core.memory;
