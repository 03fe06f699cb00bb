package io.lodestar.testkit.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lodestar.testkit.transaction.TransactionEvent;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A recording: gzip-compressed JSON Lines. Thread-safe. */
public final class EventLog implements AutoCloseable {
  public static final int FORMAT_VERSION = 2;

  private static final ObjectMapper MAPPER =
      new ObjectMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  static {
    MAPPER.registerSubtypes(Event.class.getPermittedSubclasses());
    MAPPER.registerSubtypes(TtlEvent.class.getPermittedSubclasses());
    MAPPER.registerSubtypes(TableEvent.class.getPermittedSubclasses());
    MAPPER.registerSubtypes(TransactionEvent.class.getPermittedSubclasses());
  }

  private final long originNanos = System.nanoTime();
  private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final Writer writer;

  public EventLog(Path file) throws IOException {
    writer =
        new BufferedWriter(
            new OutputStreamWriter(
                new GZIPOutputStream(Files.newOutputStream(file), 1 << 16), UTF_8),
            1 << 16);
  }

  /** Returns the time since the start of the recording. */
  public long getNanos() {
    return System.nanoTime() - originNanos;
  }

  /** Returns the wall-clock time at which {@link #getNanos} was 0. */
  public long getOriginMicros() {
    return originMicros;
  }

  public void addEvent(Event event) {
    try {
      writer.write(MAPPER.writeValueAsString(event) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static List<Event> readEvents(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file), 1 << 16)) {
      return MAPPER.readerFor(Event.class).<Event>readValues(input).readAll();
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
