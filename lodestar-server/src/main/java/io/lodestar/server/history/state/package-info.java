/** The history part of the controller's replicated state, and its commands. */
package io.lodestar.server.history.state;
