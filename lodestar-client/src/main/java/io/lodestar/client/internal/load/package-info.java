/** The sorting and the pipelined upload of bulk loads. */
package io.lodestar.client.internal.load;
