/** Typed server settings, and their parsing and validation. */
package io.lodestar.server.config;
