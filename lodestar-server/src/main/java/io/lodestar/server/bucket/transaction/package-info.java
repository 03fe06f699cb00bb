/**
 * A bucket's roles in transactions: coordinator and participant. See docs/formats/transactions.md.
 */
package io.lodestar.server.bucket.transaction;
