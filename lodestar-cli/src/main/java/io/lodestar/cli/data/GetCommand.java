package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.cli.output.ResultPrinter.ABSENT;

import com.google.common.primitives.Ints;
import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Row;
import io.lodestar.client.RowPage;
import io.lodestar.client.Table;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Limits;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar get}. */
@Command(
    name = "get",
    description =
        "Looks up the keys given, or else those on standard input, one JSON object per line.")
public final class GetCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "NAME", description = "The table.")
  private String tableName = "";

  @Parameters(
      index = "1..*",
      paramLabel = "KEY_JSON",
      description = "A primary key, such as {\"sku\": \"milk\"}.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--bucket-key",
      paramLabel = "JSON",
      description = "Prints all rows that share this bucket key instead.")
  private @Nullable String bucketKey;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description =
          "With --bucket-key, prints at most this many rows. Standard error says how to continue.")
  private @Nullable Integer limit;

  @Option(
      names = "--after",
      paramLabel = "KEY_JSON",
      description = "With --bucket-key, continues after the row with this primary key.")
  private @Nullable String after;

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws InterruptedException {
    checkArgument(
        bucketKey != null || (limit == null && after == null),
        "--limit and --after need --bucket-key");
    checkArgument(bucketKey == null || keys.isEmpty(), "give either keys or --bucket-key");
    checkArgument(
        keys.stream().noneMatch(String::isBlank), "a key is empty; expected a JSON object");
    try (Lodestar client = clientOptions.connect()) {
      Table table = client.openTable(tableName);
      if (bucketKey != null) {
        printBucketKey(table, bucketKey);
        return ExitCodes.SUCCESS;
      }
      return new RequestPipeline(table, new LookupHandler())
          .run(
              openKeys(),
              output.openPrinter("row", "bucket", "version", "error"),
              output.getStreams());
    }
  }

  private InputStream openKeys() {
    if (keys.isEmpty()) {
      return output.getStreams().in();
    }
    String lines =
        keys.stream().map(key -> key.replace('\n', '\r')).collect(Collectors.joining("\n"));
    return new ByteArrayInputStream(lines.getBytes(StandardCharsets.UTF_8));
  }

  private void printBucketKey(Table table, String json) {
    var parser = new JsonRequestParser(table.getSchema());
    Row prefix = Row.copyBucketKeyOf(parser.parseBucketKey(json.getBytes(StandardCharsets.UTF_8)));
    Row nextKey = after == null ? null : Row.copyKeyOf(parser.parseKey(after));
    long remainingCount = limit == null ? Long.MAX_VALUE : limit;
    try (ResultPrinter printer = output.openPrinter("row", "bucket", "version")) {
      do {
        RowPage page = table.scanBucketKey(prefix, nextKey, Ints.saturatedCast(remainingCount));
        page.rows()
            .forEach(
                stored -> printer.print(stored.row().toMap(), stored.bucket(), stored.version()));
        remainingCount -= page.rows().size();
        nextKey = page.nextKey();
      } while (nextKey != null && remainingCount > 0);
    }
    if (nextKey != null) {
      String quotedKey = "'" + JsonValues.format(nextKey.toMap()).replace("'", "'\\''") + "'";
      output.getStreams().err().println("More rows follow. Continue with --after " + quotedKey);
    }
  }

  private static final class LookupHandler implements RequestPipeline.Handler {
    private static final int MIN_RESULT_BYTES = 2 << 10;
    private static final int BYTES_PER_COLUMN = 64;

    /** Starts at the worst case, and follows the rows that arrive: up at once, down slowly. */
    private volatile int estimatedBytes = Limits.MAX_ROW_BYTES;

    @Override
    public void addRequest(
        JsonRequestParser parser,
        byte[] json,
        int offset,
        int length,
        RequestBuffer buffer,
        CompletableFuture<@Nullable Object[]> result) {
      buffer.addLookup(
          parser.parseKey(json, offset, length),
          new LookupCallback() {
            @Override
            public void onRow(RowReader row, int bucket, long version) {
              updateEstimate(
                  row.sumCellLengths() + BYTES_PER_COLUMN * row.getSchema().getColumnCount());
              result.complete(new Object[] {Row.copyOf(row).toMap(), bucket, version, ABSENT});
            }

            @Override
            public void onNoRow(int bucket) {
              updateEstimate(0);
              result.complete(new Object[] {null, bucket, null, ABSENT});
            }

            @Override
            public void onFailure(LodestarException failure) {
              result.completeExceptionally(failure);
            }
          });
    }

    @Override
    public @Nullable Object[] formatFailure(RuntimeException failure) {
      return new Object[] {ABSENT, ABSENT, ABSENT, failure.getMessage()};
    }

    @Override
    public int estimateResultBytes() {
      return Math.max(MIN_RESULT_BYTES, estimatedBytes);
    }

    private void updateEstimate(int rowBytes) {
      int previous = estimatedBytes;
      estimatedBytes = Math.max(rowBytes, previous - previous / 64);
    }
  }
}
