/** The Java client, the HTTP API and the command line behind one interface. */
package io.lodestar.check.endpoint;
