package io.lodestar.core.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.net.HostAndPort;

/** A TCP address, written {@code host:port}. */
public record Address(String host, int port) {
  public Address {
    checkArgument(!host.isBlank(), "host is empty");
    checkArgument(port >= 0 && port <= 65535, "port=%s is outside 0..65535", port);
  }

  /** Parses {@code host:port} or {@code [ipv6]:port}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    var parsed = HostAndPort.fromString(text.trim());
    checkArgument(parsed.hasPort(), "address '%s' has no port; expected HOST:PORT", text);
    return new Address(parsed.getHost(), parsed.getPort());
  }

  @JsonValue
  @Override
  public String toString() {
    return HostAndPort.fromParts(host, port).toString();
  }
}
