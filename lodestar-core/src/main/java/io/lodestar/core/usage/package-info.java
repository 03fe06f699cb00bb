/** What a node and its machine have spent their time on, as Linux counts it. */
package io.lodestar.core.usage;
