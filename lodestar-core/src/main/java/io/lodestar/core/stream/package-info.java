/** The stream protocol, and the column-wise blocks in which changes travel. */
package io.lodestar.core.stream;
