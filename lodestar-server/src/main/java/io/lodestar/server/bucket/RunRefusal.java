package io.lodestar.server.bucket;

import io.lodestar.core.protocol.Refusal;

/** Why a leader does not evaluate a run. */
record RunRefusal(Refusal refusal, long detail, String message) {
  RunRefusal(Refusal refusal, String message) {
    this(refusal, 0, message);
  }
}
