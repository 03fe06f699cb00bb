package io.lodestar.check.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a response or a process's output on another thread, so that each read has a timeout. */
final class JsonLines implements AutoCloseable {
  private final BlockingQueue<String> lines = new ArrayBlockingQueue<>(1024);
  private final Duration idleTimeout;
  private final Runnable endCheck;
  private final Runnable cancellation;
  private final Thread thread;
  private volatile @Nullable IOException failure;
  private long lastLineNanos = System.nanoTime();

  /**
   * Starts to read.
   *
   * @param endCheck throws if the producer failed
   * @param cancellation stops the producer
   */
  JsonLines(InputStream input, Duration idleTimeout, Runnable endCheck, Runnable cancellation) {
    this.idleTimeout = idleTimeout;
    this.endCheck = endCheck;
    this.cancellation = cancellation;
    thread = Thread.ofPlatform().daemon().start(() -> copyLines(input));
  }

  /** Returns null if no line arrived within a short timeout, or none is left. */
  @Nullable JsonNode pollLine() {
    String line;
    try {
      line = lines.poll(thread.isAlive() ? 100 : 0, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    if (line != null) {
      lastLineNanos = System.nanoTime();
      return TextFormats.parseJson(line);
    }
    if (System.nanoTime() - lastLineNanos > idleTimeout.toNanos()) {
      throw new UnavailableException("no output for " + idleTimeout.toSeconds() + " s");
    }
    return null;
  }

  /** Returns whether all lines were read. Throws if they ended with a failure. */
  boolean isFinished() {
    if (thread.isAlive() || !lines.isEmpty()) {
      return false;
    }
    if (failure != null) {
      throw new UnavailableException(failure.toString());
    }
    endCheck.run();
    return true;
  }

  /** Reads all remaining lines, and closes. */
  List<JsonNode> readAll() {
    try (var _ = this) {
      List<JsonNode> result = new ArrayList<>();
      while (!isFinished()) {
        Optional.ofNullable(pollLine()).ifPresent(result::add);
      }
      return result;
    }
  }

  Endpoint.ChangeSource toChangeSource(Function<JsonNode, @Nullable RowChange> parser) {
    return new Endpoint.ChangeSource() {
      @Override
      public @Nullable RowChange pollChange() {
        JsonNode line = pollLine();
        return line == null ? null : parser.apply(line);
      }

      @Override
      public boolean isFinished() {
        return JsonLines.this.isFinished();
      }

      @Override
      public void close() {
        JsonLines.this.close();
      }
    };
  }

  @Override
  public void close() {
    cancellation.run();
    thread.interrupt();
  }

  private void copyLines(InputStream input) {
    try (var reader = new BufferedReader(new InputStreamReader(input, UTF_8))) {
      var line = new StringBuilder();
      // Not readLine(), which would also return the incomplete last line of a killed process.
      for (int character = reader.read(); character >= 0; character = reader.read()) {
        if (character == '\n') {
          lines.put(line.toString());
          line.setLength(0);
        } else {
          line.append((char) character);
        }
      }
    } catch (IOException e) {
      failure = e;
    } catch (InterruptedException e) {
      // The consumer has closed this reader.
    }
  }
}
