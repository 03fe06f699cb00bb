/** A client's event loop, control calls, and the schemas and leaders of its open tables. */
package io.lodestar.client.internal.routing;
