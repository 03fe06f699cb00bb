package io.lodestar.cli.data;

import static java.util.Objects.requireNonNull;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.CommandException;
import io.lodestar.cli.StandardStreams;
import io.lodestar.cli.load.DebeziumEvents;
import io.lodestar.cli.output.OutputClosedException;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.client.Lodestar;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.json.JsonTransaction;
import io.lodestar.core.protocol.RepetitionProbes;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaMismatchException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar write}. */
@Command(
    name = "write",
    description =
        "Applies the JSON operations on standard input, one per line, and prints one result each.",
    footer = {
      "%nOperations:",
      "  {\"op\": \"upsert\", \"row\": {\"sku\": \"milk\", \"stock\": 12}}",
      "  {\"op\": \"update\", \"key\": {\"sku\": \"milk\"}, \"set\": {...}, \"add\": {...}}",
      "  {\"op\": \"update\", \"key\": {\"sku\": \"milk\"}, \"max\": {...}, \"min\": {...}}",
      "  {\"op\": \"delete\", \"key\": {\"sku\": \"milk\"}}",
      "  {\"op\": \"batch\", \"ops\": [...]}",
      "  {\"op\": \"transaction\", \"ops\": [{\"table\": \"orders\", \"op\": ...}, ...]}",
      "Conditions: \"if\": \"stock >= 2\", \"if_version\": 41, \"if_exists\": false",
      "With \"returning\": true, the result of an upsert or update has its row.",
      "A line with an \"idempotency_key\" applies at most once, however often it is sent.",
      "The key is a UUIDv7, or TIME/NAME such as \"2027-01-10T08:30:00Z/order-1041\"."
    })
public final class WriteCommand implements Callable<Integer> {
  enum InputFormat {
    OPERATIONS,
    CHANGES,
    DEBEZIUM
  }

  @Parameters(paramLabel = "NAME", description = "The table.")
  private String tableName = "";

  @Option(
      names = "--input-format",
      paramLabel = "operations|changes|debezium",
      description =
          "operations (the default); changes, the JSON lines of 'lodestar changes'; or debezium, Debezium's JSON events.")
  private InputFormat inputFormat = InputFormat.OPERATIONS;

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws InterruptedException {
    try (Lodestar client = clientOptions.connect()) {
      Table table = client.openTable(tableName);
      var pipeline = new RequestPipeline(table, new WriteHandler(client, table, inputFormat));
      StandardStreams streams = output.getStreams();
      return pipeline.run(streams.in(), output.openPrinter(WriteLineResult.FIELD_NAMES), streams);
    } catch (OutputClosedException e) {
      throw new CommandException(
          "standard output was closed before all operations were written", e);
    }
  }

  private static final class WriteHandler implements RequestPipeline.Handler {
    private final WriteSequencer sequencer = new WriteSequencer();
    private final DebeziumEvents events = new DebeziumEvents();
    private final InputFormat format;
    private final TransactionLines transactions;
    private final Table table;

    WriteHandler(Lodestar client, Table table, InputFormat format) {
      transactions = new TransactionLines(client, table, sequencer);
      this.table = table;
      this.format = format;
    }

    @Override
    public void addRequest(
        JsonRequestParser parser,
        byte[] json,
        int offset,
        int length,
        RequestBuffer buffer,
        CompletableFuture<@Nullable Object[]> result) {
      try {
        addWrite(parser, json, offset, length, buffer, result);
      } catch (IllegalArgumentException e) {
        // Only a line that is no write is parsed a second time.
        if (format != InputFormat.OPERATIONS
            || !JsonTransaction.isTransaction(json, offset, length)) {
          throw e;
        }
        byte[] line = Arrays.copyOfRange(json, offset, offset + length);
        transactions.commitLine(line, buffer, result);
      }
    }

    private void addWrite(
        JsonRequestParser parser,
        byte[] json,
        int offset,
        int length,
        RequestBuffer buffer,
        CompletableFuture<@Nullable Object[]> result) {
      JsonRequestParser.KeyedOperation parsed = parseLine(parser, events, json, offset, length);
      if (parsed == null) {
        result.complete(RequestPipeline.NO_RESULT);
        return;
      }
      byte[] line = Arrays.copyOfRange(json, offset, offset + length);
      buffer.setNextEncoder(
          parser.getSchema(),
          schema ->
              requireNonNull(
                      parseLine(
                          new JsonRequestParser(schema),
                          new DebeziumEvents(),
                          line,
                          0,
                          line.length))
                  .operation()
                  .toByteArray());
      var callback = new WriteLineResult(table, parser.getReturningKey(), result);
      if (parsed.idempotencyKey() == null) {
        sequencer.awaitUnkeyedTurn(buffer, result);
        buffer.addWrite(parsed.operation(), callback);
      } else {
        byte[] write = parsed.operation().toByteArray();
        sequencer.awaitKeyedTurn(
            buffer,
            WriteSequencer.listRows(table.getInfo().id(), parser.getSchema(), write),
            result);
        buffer.addIdempotentWrite(write, parsed.idempotencyKey(), callback);
      }
    }

    /** The line may repeat a write with an idempotency key from before a schema change. */
    @Override
    public void addMismatchedRequest(
        Schema schema,
        byte[] json,
        SchemaMismatchException failure,
        RequestBuffer buffer,
        CompletableFuture<@Nullable Object[]> result) {
      List<Consumer<byte[]>> probeSenders = new ArrayList<>();
      Function<Schema, List<byte[]>> encoder =
          earlier -> {
            var parser = new JsonRequestParser(earlier);
            var parsed = parseLine(parser, new DebeziumEvents(), json, 0, json.length);
            if (parsed == null || parsed.idempotencyKey() == null) {
              return List.of();
            }
            String key = parsed.idempotencyKey();
            var callback = new WriteLineResult(table, parser.getReturningKey(), result);
            probeSenders.add(probe -> buffer.addIdempotentWrite(probe, key, callback));
            return List.of(parsed.operation().toByteArray());
          };
      List<byte[]> probes = RepetitionProbes.encodeProbes(schema, encoder, failure);
      if (probes.isEmpty()) {
        throw failure;
      }
      probeSenders.getLast().accept(probes.getFirst());
    }

    /** Returns null for a line that asks for no write. */
    private JsonRequestParser.@Nullable KeyedOperation parseLine(
        JsonRequestParser parser, DebeziumEvents converter, byte[] json, int offset, int length) {
      return switch (format) {
        case OPERATIONS -> parser.parseKeyedOperation(json, offset, length);
        case CHANGES -> {
          ByteWriter write = parser.parseChange(json, offset, length);
          yield write == null ? null : new JsonRequestParser.KeyedOperation(write, null);
        }
        case DEBEZIUM -> {
          byte[] operation = converter.convertEvent(parser.getSchema(), json, offset, length);
          yield operation == null
              ? null
              : parser.parseKeyedOperation(operation, 0, operation.length);
        }
      };
    }

    @Override
    public @Nullable Object[] formatFailure(RuntimeException failure) {
      return WriteLineResult.formatFailure(failure);
    }

    @Override
    public int estimateResultBytes() {
      return 1 << 10;
    }
  }
}
