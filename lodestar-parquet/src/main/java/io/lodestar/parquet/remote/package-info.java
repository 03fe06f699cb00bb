/** The pacing and the retries of requests to a remote blob store, for nodes and clients alike. */
package io.lodestar.parquet.remote;
