package io.lodestar.server.bucket.request;

import io.lodestar.core.protocol.Refusal;

/** Why a leader does not evaluate a run. */
public record RequestRefusal(Refusal refusal, long detail, String message) {
  public RequestRefusal(Refusal refusal, String message) {
    this(refusal, 0, message);
  }
}
