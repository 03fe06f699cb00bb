/** Fills indexes that are behind their logs from the hot log, cold history or a peer. */
package io.lodestar.server.rebuild;
