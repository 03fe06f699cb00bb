/** Futures, timeouts and retries on an event loop's clock. */
package io.lodestar.server.concurrent;
