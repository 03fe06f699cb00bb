package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.StandardStreams;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.LodestarException;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaMismatchException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Submits one request per line of JSON without waiting for earlier ones, and prints the results in
 * input order as they complete. An invalid line gets an error result, and the others go on.
 */
final class RequestPipeline {
  /** The part that differs between commands. */
  interface Handler {
    /** Adds one line's request to {@code buffer}; it completes {@code result} with its fields. */
    void addRequest(
        JsonRequestParser parser,
        byte[] json,
        int offset,
        int length,
        RequestBuffer buffer,
        CompletableFuture<@Nullable Object[]> result);

    /** Follows {@code failure} of {@link #addRequest} with the current schema, and may throw it. */
    default void addMismatchedRequest(
        Schema schema,
        byte[] json,
        SchemaMismatchException failure,
        RequestBuffer buffer,
        CompletableFuture<@Nullable Object[]> result) {
      throw failure;
    }

    @Nullable Object[] formatFailure(RuntimeException failure);

    /** Returns the expected memory of a result that waits to be printed. */
    int estimateResultBytes();
  }

  /** The result of a line that holds no request. Nothing is printed for it. */
  static final Object[] NO_RESULT = {};

  private static final int MAX_PENDING_BYTES = 64 << 20;

  private record Pending(
      long lineNumber, int reservedBytes, CompletableFuture<@Nullable Object[]> result) {}

  private final Table table;
  private final Handler handler;
  private final RequestBuffer buffer;
  private final Semaphore freeBytes = new Semaphore(MAX_PENDING_BYTES);

  /** Bounded by {@link #freeBytes}. An empty list marks the end of the input. */
  private final BlockingQueue<List<Pending>> submitted = new LinkedBlockingQueue<>();

  private final CompletableFuture<Void> inputResult = new CompletableFuture<>();
  private List<Pending> unsubmitted = new ArrayList<>();
  private JsonRequestParser parser;
  private long resultCount;
  private long failureCount;
  private String firstFailure = "";
  private int exitCode = ExitCodes.SUCCESS;

  RequestPipeline(Table table, Handler handler) {
    this.table = table;
    this.handler = handler;
    buffer = table.newRequestBuffer();
    parser = new JsonRequestParser(table.getSchema());
  }

  /** Processes all of {@code input}, and returns the exit code. */
  int run(InputStream input, ResultPrinter printer, StandardStreams streams)
      throws InterruptedException {
    Thread.ofPlatform().name("input").daemon().start(() -> readInput(input));
    for (List<Pending> batch = takeBatch(printer); !batch.isEmpty(); batch = takeBatch(printer)) {
      for (Pending pending : batch) {
        printResult(pending, printer);
      }
      freeBytes.release(batch.stream().mapToInt(Pending::reservedBytes).sum());
    }
    printer.flush();
    inputResult.join();
    if (failureCount > 0) {
      streams
          .err()
          .printf("error: %d of %d requests failed; %s%n", failureCount, resultCount, firstFailure);
    }
    return exitCode;
  }

  private List<Pending> takeBatch(ResultPrinter printer) throws InterruptedException {
    if (submitted.isEmpty() && resultCount > 0) {
      printer.flush();
    }
    return submitted.take();
  }

  private void printResult(Pending pending, ResultPrinter printer) {
    if (!pending.result().isDone() && resultCount > 0) {
      printer.flush();
    }
    Throwable failure = pending.result().handle((_, cause) -> cause).join();
    if (failure == null && pending.result().resultNow().length == 0) {
      return;
    }
    resultCount++;
    if (failure == null) {
      printer.print(pending.result().resultNow());
      return;
    }
    printer.print(handler.formatFailure((RuntimeException) failure));
    if (failureCount++ == 0) {
      firstFailure = "line " + pending.lineNumber() + ": " + failure.getMessage();
    }
    if (exitCode != ExitCodes.FAILURE) {
      exitCode = ExitCodes.of(failure);
    }
  }

  private void readInput(InputStream input) {
    try {
      var lines = new LineReader(input, JsonRequestParser.MAX_JSON_BYTES, this::submit);
      for (long lineNumber = 1; lines.readLine(); lineNumber++) {
        if (!lines.isBlank()) {
          addLine(lines, lineNumber);
        }
      }
      inputResult.complete(null);
    } catch (IOException | RuntimeException | Error e) {
      inputResult.completeExceptionally(e);
    } finally {
      submit();
      submitted.add(List.of());
    }
  }

  private void addLine(LineReader line, long lineNumber) {
    var pending = new Pending(lineNumber, handler.estimateResultBytes(), new CompletableFuture<>());
    if (!freeBytes.tryAcquire(pending.reservedBytes())) {
      submit();
      freeBytes.acquireUninterruptibly(pending.reservedBytes());
    }
    try {
      checkArgument(
          !line.isTooLong(),
          "the line is too large: the limit is %s bytes",
          JsonRequestParser.MAX_JSON_BYTES);
      addRequest(line, pending.result());
    } catch (IllegalArgumentException | LodestarException e) {
      pending.result().completeExceptionally(e);
    }
    unsubmitted.add(pending);
  }

  private void addRequest(LineReader line, CompletableFuture<@Nullable Object[]> result) {
    try {
      table.applyWithSchema(
          schema -> {
            if (schema.getVersion() != parser.getSchema().getVersion()) {
              parser = new JsonRequestParser(schema);
            }
            handler.addRequest(
                parser, line.getArray(), line.getOffset(), line.getLength(), buffer, result);
            return schema;
          });
    } catch (SchemaMismatchException e) {
      byte[] json =
          Arrays.copyOfRange(
              line.getArray(), line.getOffset(), line.getOffset() + line.getLength());
      handler.addMismatchedRequest(table.getSchema(), json, e, buffer, result);
    }
  }

  private void submit() {
    buffer.submit();
    if (!unsubmitted.isEmpty()) {
      submitted.add(unsubmitted);
      unsubmitted = new ArrayList<>();
    }
  }
}
