/** The administration of idempotency keys. */
package io.lodestar.client.internal.idempotency;
