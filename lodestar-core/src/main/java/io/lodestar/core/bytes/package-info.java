/** Little-endian and variable-length primitives over byte arrays. */
package io.lodestar.core.bytes;
