/** Serves committed changes to stream readers, from event loops of its own. */
package io.lodestar.server.stream;
