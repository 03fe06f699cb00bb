/** Removes the replaced values of tables with a retention from the files of a shard. */
package io.lodestar.server.erasure;
