/** The HTTP/JSON API: a gateway that checks permissions and calls the Java client. */
package io.lodestar.server.api;
