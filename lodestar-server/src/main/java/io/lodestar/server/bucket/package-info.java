/** One replica of a bucket: evaluation of writes, sessions, the applied log and lookups. */
package io.lodestar.server.bucket;
