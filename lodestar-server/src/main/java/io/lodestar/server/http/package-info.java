/** The HTTP server that the status page, the metrics, the catalog and the HTTP API share. */
package io.lodestar.server.http;
