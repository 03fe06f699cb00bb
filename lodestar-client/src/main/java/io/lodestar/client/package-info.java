/** The public API, which starts at {@link io.lodestar.client.Lodestar}. */
package io.lodestar.client;
