/** The cluster's versioned metadata, and the routing and administration calls. */
package io.lodestar.core.admin;
