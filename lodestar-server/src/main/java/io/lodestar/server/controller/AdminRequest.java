package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Identifies an administration call, whose attempts may be repeated and may arrive late.
 *
 * @param subject what the call changes, or null if its order among other calls does not matter
 * @param baseVersion the call is refused if {@code subject} changed after this metadata version
 */
record AdminRequest(UUID id, @Nullable String subject, long baseVersion) {
  static final long ANY_VERSION = Long.MAX_VALUE;

  AdminRequest {
    checkArgument(id != null, "the request has no requestId");
  }

  AdminRequest(UUID id) {
    this(id, null, ANY_VERSION);
  }
}
