import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;

/**
 * Copies a PostgreSQL table, and then its changes, into a Lodestar table. Debezium's position
 * advances only past events that Lodestar has acknowledged, so a restart loses none.
 *
 * <p>Usage: {@code java -cp 'lib/*' PostgresMirror.java mirror.properties TABLE}
 */
public final class PostgresMirror {
  private final PrintWriter events;
  private final BufferedReader results;

  private PostgresMirror(Process writer) {
    events = new PrintWriter(writer.outputWriter(StandardCharsets.UTF_8));
    results = writer.inputReader(StandardCharsets.UTF_8);
  }

  public static void main(String[] args) throws IOException {
    var settings = new Properties();
    try (var reader = Files.newBufferedReader(Path.of(args[0]))) {
      settings.load(reader);
    }
    var mirror =
        new PostgresMirror(
            new ProcessBuilder("lodestar", "write", args[1], "--input-format", "debezium")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start());
    DebeziumEngine.create(Json.class)
        .using(settings)
        .notifying(mirror::writeBatch)
        .using(
            (isSuccess, message, _) -> {
              System.err.println(message);
              System.exit(isSuccess ? 0 : 1);
            })
        .build()
        .run();
  }

  private void writeBatch(
      List<ChangeEvent<String, String>> batch,
      DebeziumEngine.RecordCommitter<ChangeEvent<String, String>> committer)
      throws InterruptedException {
    batch.forEach(event -> events.println(event.value()));
    events.flush();
    for (ChangeEvent<String, String> event : batch) {
      String result = readResult();
      if (result == null || !result.matches("\\{\"status\":\"(applied|not_found)\".*")) {
        throw new IllegalStateException("cannot write the key " + event.key() + ": " + result);
      }
      committer.markProcessed(event);
    }
    committer.markBatchFinished();
  }

  private String readResult() {
    try {
      return results.readLine();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
