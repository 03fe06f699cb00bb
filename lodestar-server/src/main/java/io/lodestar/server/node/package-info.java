/** The assembly of one node: its identity, its shards, and its link to the controller. */
package io.lodestar.server.node;
