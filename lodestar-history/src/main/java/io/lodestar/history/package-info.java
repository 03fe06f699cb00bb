/** Cold history in the blob store: its options and its blocking read interface. */
package io.lodestar.history;
