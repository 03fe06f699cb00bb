package io.lodestar.check.endpoint;

import io.lodestar.client.Row;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.ScanParameters;
import io.lodestar.testkit.event.StreamQuery;
import io.lodestar.testkit.event.VersionedItem;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One client of one public interface. A failed read throws {@link UnavailableException}. */
public interface Endpoint extends AutoCloseable {
  /** An open stream. */
  interface ChangeSource extends AutoCloseable {
    /** Returns null if no change arrived within a short timeout, or none is left. */
    @Nullable RowChange pollChange();

    boolean isFinished();

    @Override
    void close();
  }

  /** The rows of a scan, and its exclusive end offsets if the interface reports them. */
  record ScanResult(List<Row> rows, @Nullable Map<Integer, Long> endOffsets) {}

  String getName();

  /** Returns whether writes without an idempotency key apply in the order submitted. */
  boolean isOrdered();

  CompletableFuture<Outcome> submitWrite(
      long writeId, List<Operation> operations, @Nullable String idempotencyKey);

  CompletableFuture<Optional<VersionedItem>> submitLookup(Key key);

  ScanResult scanRows(ScanParameters query);

  ChangeSource openStream(StreamQuery query);

  @Override
  void close();
}
