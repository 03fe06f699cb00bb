/** The repair of missing and damaged objects. */
package io.lodestar.server.history.repair;
