package io.lodestar.core.security;

/** What a caller must hold to perform an operation. */
public enum Permission {
  /** Held by every authenticated caller. */
  AUTHENTICATED,
  /** Status and metrics, which hold no rows. READ implies it. */
  MONITOR,
  /** Lookups, streams, scans and cold-read plans. */
  READ,
  /** Writes of every kind. */
  WRITE,
  /** Schema changes and, when granted on all tables, cluster operations. Implies READ and WRITE. */
  ADMIN,
  /** Held only by the nodes of the cluster. Implies all the others. */
  NODE
}
