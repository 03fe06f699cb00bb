package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.audit.AuditRpcs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar audit}. It prints one line for each replica's index and for history. */
@Command(
    name = "audit",
    description = "Compares every replica's index, the stream and history at equal offsets.")
public final class AuditCommand implements Callable<Integer> {
  private static final int CONCURRENT_BUCKET_COUNT = 4;

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Parameters(index = "0", paramLabel = "NAME", description = "The table.")
  private String name = "";

  @Option(
      names = "--bucket",
      split = ",",
      paramLabel = "B",
      description = "The buckets to audit. Default: all.")
  private List<Integer> selectedBuckets = new ArrayList<>();

  @Option(
      names = "--from-newest-base",
      description = "Replays the stream from the newest base, not from the earliest offset.")
  private boolean fromNewestBase;

  private int differentCount;
  private int unavailableCount;

  @Override
  public Integer call() {
    try (Lodestar client = clientOptions.connect()) {
      TableContext table = getContext(client.openTable(name));
      List<Integer> buckets = selectBuckets(table.getInfo().bucketCount());
      try (ResultPrinter printer =
          output.openPrinter(
              "bucket", "view", "node", "status", "end_offset", "rows", "keys", "error")) {
        var pending = new ArrayDeque<CompletableFuture<AuditRpcs.BucketReport>>();
        for (int i = 0; i < buckets.size(); i++) {
          while (pending.size() < CONCURRENT_BUCKET_COUNT && i + pending.size() < buckets.size()) {
            pending.add(auditBucket(table, buckets.get(i + pending.size())));
          }
          printReport(printer, table.getInfo().schema(), buckets.get(i), pending.removeFirst());
          printer.flush();
        }
      }
      output
          .getStreams()
          .err()
          .printf(
              "Audited %d buckets of '%s': %d views differ, %d could not be compared%n",
              buckets.size(), name, differentCount, unavailableCount);
    }
    return differentCount + unavailableCount == 0 ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private List<Integer> selectBuckets(int bucketCount) {
    for (int bucket : selectedBuckets) {
      checkArgument(
          bucket >= 0 && bucket < bucketCount,
          "bucket %s is outside 0..%s",
          bucket,
          bucketCount - 1);
    }
    return selectedBuckets.isEmpty()
        ? IntStream.range(0, bucketCount).boxed().toList()
        : selectedBuckets;
  }

  /** Any replica can run the audit, so the first that is available does. */
  private CompletableFuture<AuditRpcs.BucketReport> auditBucket(TableContext table, int bucket) {
    return table
        .fetchShards(bucket)
        .thenCompose(shards -> callFirstAvailable(table, bucket, shards));
  }

  private CompletableFuture<AuditRpcs.BucketReport> callFirstAvailable(
      TableContext table, int bucket, List<ShardAddress> shards) {
    var request = new AuditRpcs.AuditRequest(table.getInfo().getGroupId(bucket), fromNewestBase);
    ShardAddress shard = shards.getFirst();
    return AuditRpcs.callWhileAlive(
            table.getClient().getRpc(),
            table.getClient().getLoop(),
            shard.address(),
            shard.shard(),
            AuditRpcs.AUDIT_BUCKET,
            request)
        .exceptionallyCompose(
            failure ->
                shards.size() > 1
                        && RpcException.from(failure).getError() != RpcError.PERMISSION_DENIED
                    ? callFirstAvailable(table, bucket, shards.subList(1, shards.size()))
                    : CompletableFuture.failedFuture(failure));
  }

  private void printReport(
      ResultPrinter printer,
      Schema schema,
      int bucket,
      CompletableFuture<AuditRpcs.BucketReport> report) {
    Object absent = ResultPrinter.ABSENT;
    List<AuditRpcs.ViewReport> views;
    try {
      views = report.join().views();
    } catch (CompletionException e) {
      if (RpcException.from(e).getError() == RpcError.PERMISSION_DENIED) {
        throw ClientContext.convertFailure(e);
      }
      unavailableCount++;
      printer.print(
          bucket,
          "stream",
          absent,
          "unavailable",
          absent,
          absent,
          absent,
          RpcException.from(e).getMessage());
      return;
    }
    for (AuditRpcs.ViewReport view : views) {
      boolean isHistory = view.nodeId() == NodeInfo.NO_NODE;
      boolean isDifferent = view.status() == AuditRpcs.Status.DIFFERENT;
      boolean isUnavailable = view.status() == AuditRpcs.Status.UNAVAILABLE;
      differentCount += isDifferent ? 1 : 0;
      unavailableCount += isUnavailable ? 1 : 0;
      printer.print(
          bucket,
          isHistory ? "history" : "index",
          isHistory ? absent : view.nodeId(),
          formatConstant(view.status()),
          isUnavailable ? absent : view.endOffset(),
          isUnavailable ? absent : view.rowCount(),
          isDifferent
              ? view.differences().stream().map(key -> describeKey(schema, key)).toList()
              : absent,
          isUnavailable ? view.error() : absent);
    }
  }

  private static Map<String, @Nullable Object> describeKey(
      Schema schema, AuditRpcs.KeyDifference difference) {
    RowReader row = new RowReader(schema);
    row.wrapKey(difference.key(), 0, difference.key().length);
    Map<String, @Nullable Object> key = new LinkedHashMap<>();
    schema
        .getPrimaryKey()
        .forEach(column -> key.put(column, row.getObject(schema.getColumnIndex(column))));
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("key", key);
    fields.put("problem", formatConstant(difference.problem()));
    fields.put("version", difference.version());
    fields.put("stream_version", difference.streamVersion());
    return fields;
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
