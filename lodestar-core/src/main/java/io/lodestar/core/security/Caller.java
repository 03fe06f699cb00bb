package io.lodestar.core.security;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/**
 * The authenticated identity on the other side of a connection.
 *
 * @param expiryEpochSecond when its access ends, also on an open connection
 */
public record Caller(String name, List<Grant> grants, long expiryEpochSecond) {
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  /** Every caller of a node that runs without TLS. */
  public static final Caller UNRESTRICTED = ofNode("anonymous");

  public Caller {
    grants = List.copyOf(grants);
  }

  /** Creates a caller whose access never ends. */
  public Caller(String name, List<Grant> grants) {
    this(name, grants, NO_EXPIRY);
  }

  /** Returns a node of the cluster, which holds every permission. */
  public static Caller ofNode(String name) {
    return new Caller(name, List.of(new Grant(Permission.NODE, Grant.ALL_TABLES)));
  }

  /** Returns whether the caller holds {@code permission} on a table. Does not allocate. */
  public boolean hasPermission(Permission permission, String tableName) {
    if (permission == Permission.AUTHENTICATED) {
      return true;
    }
    for (int i = 0; i < grants.size(); i++) {
      if (grants.get(i).allows(permission, tableName)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the caller may see that a table exists, and its schema and routing. */
  public boolean canDescribe(String tableName) {
    return hasPermission(Permission.READ, tableName) || hasPermission(Permission.WRITE, tableName);
  }

  @JsonIgnore
  public boolean isNode() {
    return hasPermission(Permission.NODE, Grant.ALL_TABLES);
  }

  public boolean isExpired(Instant now) {
    return now.getEpochSecond() >= expiryEpochSecond;
  }

  /** Returns {@code duration}, or the time from {@code now} to the expiry if that is shorter. */
  public Duration limitToExpiry(Instant now, Duration duration) {
    return isExpired(now.plus(duration))
        ? Duration.between(now, Instant.ofEpochSecond(expiryEpochSecond))
        : duration;
  }

  /** Returns the error message for an access after the expiry. */
  public String formatExpiry() {
    return "the credentials of '"
        + name
        + "' expired at "
        + Instant.ofEpochSecond(expiryEpochSecond);
  }

  /** Returns the error message for a refused operation. */
  public String formatDenial(Permission permission, String tableName) {
    return String.format(
        "caller '%s' lacks the %s permission on %s",
        name,
        permission.name().toLowerCase(Locale.ROOT),
        tableName.equals(Grant.ALL_TABLES) ? "the cluster" : "table '" + tableName + "'");
  }
}
