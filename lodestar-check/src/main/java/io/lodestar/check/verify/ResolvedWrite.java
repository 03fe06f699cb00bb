package io.lodestar.check.verify;

import io.lodestar.check.event.Event.WriteAttempt;

/**
 * A write and its position in the changelog.
 *
 * @param attempt all attempts merged; one with an unknown outcome never ends
 * @param offset of its first change, or -1 if it has none
 */
record ResolvedWrite(WriteAttempt attempt, long offset) {
  long getEndOffset() {
    return offset + attempt.operations().size();
  }
}
