/** The JSON form of rows, keys and write operations, shared by the command line and HTTP. */
package io.lodestar.core.json;
