/** Runs the Raft replicas of a shard on its WAL and its connections to peer shards. */
package io.lodestar.server.replication;
