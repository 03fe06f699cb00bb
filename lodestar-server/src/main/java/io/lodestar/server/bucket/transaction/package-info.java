/**
 * A bucket's roles in transactions: coordinator and participant. See
 * docs/reference/formats/transactions.md.
 */
package io.lodestar.server.bucket.transaction;
