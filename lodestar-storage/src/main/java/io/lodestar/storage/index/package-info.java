/** The key index: the current row of every key, in a row cache over an on-disk engine. */
package io.lodestar.storage.index;
