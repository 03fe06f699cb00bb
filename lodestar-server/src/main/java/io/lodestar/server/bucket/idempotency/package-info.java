/** The results of idempotency keys. */
package io.lodestar.server.bucket.idempotency;
