/** The ranges of a bucket's log that have lost nothing. */
package io.lodestar.server.bucket.epoch;
