/** The tokens that fence the replaced processes of a distributed writer. */
package io.lodestar.server.bucket.writer;
