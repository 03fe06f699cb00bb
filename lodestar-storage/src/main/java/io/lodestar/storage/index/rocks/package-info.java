/** The alternative index engine, on RocksDB. */
package io.lodestar.storage.index.rocks;
