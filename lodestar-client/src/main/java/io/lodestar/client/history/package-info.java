/** Scans of a table at any offset vector. */
package io.lodestar.client.history;
