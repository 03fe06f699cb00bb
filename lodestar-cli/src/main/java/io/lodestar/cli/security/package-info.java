/** Generates a cluster's certificate authority, certificates and tokens. */
package io.lodestar.cli.security;
