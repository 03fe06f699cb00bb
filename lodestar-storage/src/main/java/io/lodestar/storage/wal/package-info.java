/** The write-ahead log that all Raft groups of a shard share. */
package io.lodestar.storage.wal;
