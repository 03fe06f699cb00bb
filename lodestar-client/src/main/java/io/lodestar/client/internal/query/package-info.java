/** Streams and scans that are described by text, as the command line and the HTTP API take them. */
package io.lodestar.client.internal.query;
