/** Cold history in a cluster: the controller's part of it, maintenance tasks and plan calls. */
package io.lodestar.server.history;
