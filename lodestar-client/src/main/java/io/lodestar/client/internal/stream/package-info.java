/** Subscriptions, their connections and buffers, and the search for offsets. */
package io.lodestar.client.internal.stream;
