/** The encoding of cells and rows, and comparisons on them. */
package io.lodestar.core.row;
