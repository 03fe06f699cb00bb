package io.lodestar.server.bucket;

import io.lodestar.core.protocol.Refusal;

/** Why a leader does not evaluate a run. */
record RequestRefusal(Refusal refusal, long detail, String message) {
  RequestRefusal(Refusal refusal, String message) {
    this(refusal, 0, message);
  }
}
