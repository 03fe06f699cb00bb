/** The binary frames of writes and lookups. */
package io.lodestar.core.protocol;
