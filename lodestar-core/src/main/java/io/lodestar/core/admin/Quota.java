package io.lodestar.core.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import org.jspecify.annotations.Nullable;

/**
 * The limits of one caller in the whole cluster. A rate is null if it is unlimited.
 *
 * @param priority the highest that the caller's requests get
 */
public record Quota(
    String callerName,
    @Nullable Long writesPerSecond,
    @Nullable Long lookupsPerSecond,
    Priority priority) {
  public static final int MAX_NAME_LENGTH = 64;

  public Quota {
    checkArgument(
        callerName != null && !callerName.isEmpty() && callerName.length() <= MAX_NAME_LENGTH,
        "callerName='%s' must have 1 to %s characters",
        callerName,
        MAX_NAME_LENGTH);
    checkRate("writes", writesPerSecond);
    checkRate("lookups", lookupsPerSecond);
    checkArgument(priority != null, "the quota of '%s' has no priority", callerName);
  }

  public @Nullable Long getRate(RequestKind kind) {
    return kind == RequestKind.WRITE ? writesPerSecond : lookupsPerSecond;
  }

  private static void checkRate(String name, @Nullable Long rate) {
    checkArgument(
        rate == null || rate > 0,
        "%s=%s must be positive; to refuse a caller entirely, use 'certs revoke'",
        name,
        rate);
  }
}
