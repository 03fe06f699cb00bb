/** Raft for one replica of one group, with no I/O, thread or clock. */
package io.lodestar.raft;
