/** How the controller's leader accepts files, publishes commits and hands work to nodes. */
package io.lodestar.server.history.commit;
