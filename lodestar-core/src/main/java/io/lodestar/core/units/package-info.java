/** Sizes and durations as people write them. */
package io.lodestar.core.units;
