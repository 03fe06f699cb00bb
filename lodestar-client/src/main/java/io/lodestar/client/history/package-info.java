/** Scans of a table at any offset vector, and reads of changes from the blob store. */
package io.lodestar.client.history;
