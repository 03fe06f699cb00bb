/** Encodes transactions and sends them to their coordinators. */
package io.lodestar.client.internal.transaction;
