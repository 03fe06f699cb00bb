/** The layout of a bucket's log entries, and the interface of the modules that apply them. */
package io.lodestar.server.bucket.log;
