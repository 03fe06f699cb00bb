/** The published cuts, at which readers and restores have whole transactions. */
package io.lodestar.history.cut;
