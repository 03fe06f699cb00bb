package io.lodestar.client;

/** Why a request failed. Only after {@link #OUTCOME_UNKNOWN} may it have taken effect. */
public enum ErrorCode {
  /** A wrong type, a null key, an unknown column, an overflow or a size above its limit. */
  INVALID_ARGUMENT,
  /** The table or node does not exist, or no longer does. */
  NOT_FOUND,
  ALREADY_EXISTS,
  /** The request is valid, but the current state does not allow it. */
  FAILED_PRECONDITION,
  /** The credentials were refused, or lack a permission. */
  PERMISSION_DENIED,
  /** No server accepted the request within the timeout. It is safe to submit it again. */
  UNAVAILABLE,
  /** See {@link OutcomeUnknownException}. */
  OUTCOME_UNKNOWN,
  INTERNAL
}
