/** The clients that produce a recording. */
package io.lodestar.check.load;
