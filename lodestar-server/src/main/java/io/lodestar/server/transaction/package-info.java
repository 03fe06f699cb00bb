/** Carries the messages of transactions between shards, and serves their administration. */
package io.lodestar.server.transaction;
