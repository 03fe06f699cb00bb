package io.lodestar.core.net;

import java.io.IOException;

/** A frame changed in transit. Unlike after a malformed frame, a new connection can succeed. */
final class DamagedFrameException extends IOException {
  private static final long serialVersionUID = 1L;

  DamagedFrameException(String part) {
    super(part + " was damaged in transit: its checksum does not match");
  }
}
