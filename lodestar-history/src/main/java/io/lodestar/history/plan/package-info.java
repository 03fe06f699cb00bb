/** Finds the files that hold an offset range, a time or a bucket's rows. */
package io.lodestar.history.plan;
