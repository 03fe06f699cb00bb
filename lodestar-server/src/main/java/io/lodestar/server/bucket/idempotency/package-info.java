/**
 * The results of idempotency keys, and the horizon that keeps a forgotten key from applying again.
 * See journal/timed-idempotency-keys.md.
 */
package io.lodestar.server.bucket.idempotency;
