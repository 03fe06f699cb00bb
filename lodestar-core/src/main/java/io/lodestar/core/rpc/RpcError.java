package io.lodestar.core.rpc;

/** Why a call failed. Codes travel by name; an unknown name is read as {@link #INTERNAL}. */
public enum RpcError {
  INVALID_ARGUMENT,
  NOT_FOUND,
  ALREADY_EXISTS,
  /** The request is valid, but the current state does not allow it. */
  FAILED_PRECONDITION,
  /** The transport refused the credentials, the protocol version or the cluster id. */
  UNAUTHENTICATED,
  PERMISSION_DENIED,
  UNKNOWN_METHOD,
  /** The node does not lead the group. The call had no effect; see the leader hint. */
  NOT_LEADER,
  /** The node cannot serve the call now. The call had no effect. */
  UNAVAILABLE,
  /** The connection failed or leadership was lost meanwhile. The call may have taken effect. */
  OUTCOME_UNKNOWN,
  /** No response arrived within the timeout. The call may have taken effect. */
  DEADLINE_EXCEEDED,
  INTERNAL;

  /** Returns whether repeating an idempotent call, perhaps on another node, can succeed. */
  public boolean isRetriable() {
    return this == NOT_LEADER || this == UNAVAILABLE || isOutcomeUnknown();
  }

  public boolean isOutcomeUnknown() {
    return this == OUTCOME_UNKNOWN || this == DEADLINE_EXCEEDED;
  }
}
