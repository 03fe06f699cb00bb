package io.lodestar.testkit.verify;

import io.lodestar.testkit.event.Event.WriteAttempt;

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
