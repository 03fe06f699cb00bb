/** The evidence of its rows' ages that a bucket with a TTL logs. */
package io.lodestar.server.bucket.ttl;
