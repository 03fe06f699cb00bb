/** What a node passes to its services, so that they do not depend on its assembly. */
package io.lodestar.server.context;
