/** Caller identities and their permissions. */
package io.lodestar.core.security;
