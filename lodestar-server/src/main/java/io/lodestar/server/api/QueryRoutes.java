package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.lodestar.client.Table;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.query.ChangeQuery;
import io.lodestar.client.internal.query.PositionThrottle;
import io.lodestar.client.internal.query.ResultSink;
import io.lodestar.client.internal.query.ScanQuery;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.json.JsonLinesWriter;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryGate;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.security.Permission;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves scans and change streams as JSON Lines. */
final class QueryRoutes {
  private static final int MAX_QUERY_COUNT = 256;

  /** The changes that a stream is sending, and those that it has queued meanwhile. */
  private static final int STREAM_QUEUE_BYTES = 32 << 20;

  /** Keeps the queues of all streams within their half of {@link MemoryPool#HTTP_STREAMS}. */
  private static final int HEAP_BYTES_PER_QUERY = 192 << 20;

  private static final Duration SCAN_MEMORY_TIMEOUT = Duration.ofSeconds(20);

  private final Supplier<ClusterMetadata> metadata;
  private final ReaderRoutes readers;
  private final Duration maxStreamDuration;
  private final BudgetedScans scans;
  private final MemoryAccount streamQueues;
  private final MemoryGate coldReadGate;
  private final int maxQueryCount;
  private final Semaphore freeQueries;

  QueryRoutes(
      long heapBytes,
      MemoryBudget memory,
      Supplier<ClusterMetadata> metadata,
      ReaderRoutes readers,
      Duration maxStreamDuration) {
    this.metadata = metadata;
    this.readers = readers;
    this.maxStreamDuration = maxStreamDuration;
    streamQueues = memory.openSharedAccount(MemoryPool.HTTP_STREAMS, 2);
    coldReadGate = new MemoryGate(memory.openAccount(MemoryPool.HTTP_STREAMS, 2));
    scans = new BudgetedScans(memory.openSharedAccount(MemoryPool.SCANS), SCAN_MEMORY_TIMEOUT);
    maxQueryCount = Math.clamp(heapBytes / HEAP_BYTES_PER_QUERY, 2, MAX_QUERY_COUNT);
    freeQueries = new Semaphore(maxQueryCount);
  }

  void scan(HttpCall call, Table table) {
    call.checkQueryParameters("as_of", "columns", "where", "buckets");
    var query =
        new ScanQuery(
            call.getQueryParameter("as_of").orElse(null),
            getColumns(call),
            call.getQueryParameter("where").orElse(null),
            getBuckets(call));
    runQuery(call, table, null, sink -> query.run(table, sink, scans));
  }

  void readChanges(HttpCall call, Table table) {
    call.checkQueryParameters("from", "to", "columns", "follow", "buckets", "reader");
    Optional<String> readerName = call.getQueryParameter("reader");
    readerName.ifPresent(name -> readers.checkOwner(call, table, name));
    String follow = call.getQueryParameter("follow").orElse("false");
    checkArgument(
        follow.equals("true") || follow.equals("false"),
        "follow=%s is invalid; expected true or false",
        follow);
    var query =
        new ChangeQuery(
            call.getQueryParameter("from").orElse("earliest"),
            call.getQueryParameter("to").orElse(null),
            getColumns(call),
            follow.equals("true"),
            getBuckets(call),
            readerName.orElse(null),
            // Only the client knows which of the sent changes it has processed.
            /* commitsOffsets= */ false,
            /* includesExpired= */ false);
    ClientInternals.getContext(table).setColdReadGate(coldReadGate);
    if (query.follow()) {
      call.markEndless(() -> freeQueries.availablePermits() == 0);
    }
    runQuery(
        call,
        table,
        query.follow() ? maxStreamDuration : null,
        sink -> {
          streamQueues.acquire(STREAM_QUEUE_BYTES);
          try {
            query.run(table, sink, scans);
          } finally {
            streamQueues.release(STREAM_QUEUE_BYTES);
          }
        });
  }

  private void runQuery(
      HttpCall call, Table table, @Nullable Duration maxDuration, Consumer<ResultSink> query) {
    if (!freeQueries.tryAcquire()) {
      throw new HttpException(
          503, "the node is at its limit of " + maxQueryCount + " scans and streams");
    }
    try {
      var sink = new ResponseSink(call, table.getInfo().id(), maxDuration);
      query.accept(sink);
      sink.finish();
    } finally {
      freeQueries.release();
    }
  }

  private static @Nullable List<String> getColumns(HttpCall call) {
    return call.getQueryParameter("columns")
        .map(Splitter.on(',').trimResults()::splitToList)
        .orElse(null);
  }

  private static @Nullable List<Integer> getBuckets(HttpCall call) {
    String text = call.getQueryParameter("buckets").orElse(null);
    if (text == null) {
      return null;
    }
    List<Integer> buckets = new ArrayList<>();
    for (String element : Splitter.on(',').trimResults().split(text)) {
      Integer bucket = Ints.tryParse(element);
      checkArgument(bucket != null, "buckets=%s is invalid; expected numbers such as 0,1,5", text);
      buckets.add(bucket);
    }
    return buckets;
  }

  private final class ResponseSink implements ResultSink {
    private final HttpCall call;
    private final int tableId;
    private long checkedVersion;
    private @Nullable JsonLinesWriter writer;
    private final PositionThrottle positions = new PositionThrottle();

    private final @Nullable Duration maxDuration;
    private final long startNanos = System.nanoTime();

    ResponseSink(HttpCall call, int tableId, @Nullable Duration maxDuration) {
      this.tableId = tableId;

      this.call = call;
      this.maxDuration = maxDuration;
    }

    @Override
    public void begin(List<String> fieldNames) {
      try {
        writer = new JsonLinesWriter(call.openStream(200, "application/x-ndjson"), fieldNames);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void accept(@Nullable Object[] values) {
      checkPermission();
      try {
        requireNonNull(writer).writeFields(values);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** On an idle stream, the position lines also reveal a client that has gone. */
    @Override
    public void checkpoint(Supplier<String> position) {
      flush(positions.offerPosition(position));
      if (maxDuration != null
          && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(maxDuration) >= 0) {
        finish();
        // A final chunk would tell the client that it has every change.
        throw new UncheckedIOException(
            new IOException("the stream has run for http.stream-duration=" + maxDuration));
      }
    }

    /** The gateway reads with the node's permissions, and grants belong to the table's name. */
    private void checkPermission() {
      ClusterMetadata current = metadata.get();
      if (current.version() != checkedVersion) {
        checkedVersion = current.version();
        TableMetadata table = current.findTable(tableId);
        if (table != null) {
          call.checkPermission(Permission.READ, table.info().name());
        }
      }
    }

    void finish() {
      flush(positions.pollPosition());
    }

    private void flush(@Nullable String position) {
      try {
        if (position != null) {
          requireNonNull(writer).writeLine(Map.of("position", position));
        }
        requireNonNull(writer).flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
