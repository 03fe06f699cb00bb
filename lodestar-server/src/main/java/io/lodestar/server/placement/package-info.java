/** Pure functions that choose the replicas and preferred leaders of buckets. */
package io.lodestar.server.placement;
