/** Reads of cold history from the blob store, with their plans and retries. */
package io.lodestar.client.internal.history;
