package io.lodestar.testkit;

import io.lodestar.client.IdempotencyKeys;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Gives each name one idempotency key, which is created at the name's first use. Thread-safe. */
public final class TimedKeys {
  private final LongSupplier clockMicros;
  private final Map<String, String> keysByName = new ConcurrentHashMap<>();

  /** Uses this machine's clock. */
  public TimedKeys() {
    this(() -> TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
  }

  public TimedKeys(LongSupplier clockMicros) {
    this.clockMicros = clockMicros;
  }

  public String getKey(String name) {
    return keysByName.computeIfAbsent(
        name,
        _ ->
            IdempotencyKeys.formatKey(
                Instant.EPOCH.plus(clockMicros.getAsLong(), ChronoUnit.MICROS), name));
  }
}
