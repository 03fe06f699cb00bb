package io.lodestar.server.audit;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.rebuild.ColdHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The history view of an {@link AuditPass}. Besides the scan at its end offset, a full audit reads
 * the stored metadata, each base, and the changelog files whose changes the stream takes from the
 * hot log. The first of these parts that fails or differs from the stream is the view.
 */
final class HistoryAudit {
  /**
   * The head to audit, the offset at which the replay starts, and the end offsets of the later
   * bases.
   */
  record Range(RangeIndex index, long startOffset, List<Long> baseOffsets) {}

  private record Part(
      long startOffset, long endOffset, Supplier<CompletableFuture<Digest>> reader) {}

  private final ColdHistory history;
  private final Changelog changelog;
  private final long endOffset;
  private final boolean isFull;
  private final ArrayDeque<Part> parts = new ArrayDeque<>();
  private final List<AuditPass.View> views = new ArrayList<>();

  HistoryAudit(
      ColdHistory history,
      Changelog changelog,
      Digester digester,
      Range range,
      long maxEndOffset,
      boolean isFull) {
    this.history = history;
    this.changelog = changelog;
    this.isFull = isFull;
    RangeIndex index = range.index();
    endOffset =
        Math.clamp(
            index.getHead().tiered().offsets()[changelog.getBucket()],
            range.startOffset(),
            maxEndOffset);
    LongConsumer addScan =
        offset -> parts.add(new Part(offset, offset, () -> digester.digestHistory(index, offset)));
    addScan.accept(endOffset);
    if (isFull) {
      long hotOffset = Math.clamp(changelog.getHotStartOffset(), range.startOffset(), endOffset);
      if (hotOffset < endOffset) {
        parts.add(
            new Part(
                hotOffset,
                endOffset,
                () -> digester.digestChangelogFiles(index, hotOffset, endOffset)));
      }
      range.baseOffsets().stream().filter(offset -> offset < endOffset).forEach(addScan::accept);
    }
  }

  /**
   * Returns the offsets at which {@link #selectView} needs the stream's digest. Call it before
   * {@link #readParts}.
   */
  List<Long> listEndOffsets() {
    return parts.stream().map(Part::endOffset).toList();
  }

  CompletableFuture<Empty> readParts() {
    return Futures.repeatWhile(
            history.loop(), () -> !parts.isEmpty(), () -> readPart(parts.remove()))
        .thenCompose(done -> isFull ? verifyMetadata() : CompletableFuture.completedFuture(done));
  }

  private CompletableFuture<Empty> verifyMetadata() {
    var audit =
        new MetadataAudit(history.reader(), changelog.getTable().uuid(), changelog.getBucket());
    long tieredOffset = changelog.getTieredOffset();
    return history
        .callBlocking(
            () -> {
              audit.verifyNewestCommit(tieredOffset);
              return Empty.INSTANCE;
            })
        .thenCompose(_ -> verifyColumns())
        .exceptionally(
            failure -> {
              views.add(AuditPass.View.ofFailure(NodeInfo.NO_NODE, failure));
              return Empty.INSTANCE;
            });
  }

  private CompletableFuture<Empty> verifyColumns() {
    var audit = new ColumnAudit(history.reader(), changelog.getTable(), changelog.getBucket());
    var offset = new AtomicLong();
    return Futures.repeatWhile(
            history.loop(),
            () -> offset.get() < endOffset,
            () ->
                history
                    .callBlocking(() -> audit.verifyChangelogFiles(offset.get(), endOffset))
                    .thenAccept(offset::set))
        .thenCompose(_ -> history.callBlocking(audit::verifyBases));
  }

  AuditPass.View selectView(Map<Long, Digest> streamDigests) {
    for (AuditPass.View view : views) {
      Digest digest = view.digest();
      if (digest == null
          || digest
              .findDifferentCells(requireNonNull(streamDigests.get(view.endOffset())))
              .findAny()
              .isPresent()) {
        return view;
      }
    }
    return views.getFirst();
  }

  private CompletableFuture<Void> readPart(Part part) {
    return part.reader()
        .get()
        .thenAccept(
            digest ->
                views.add(new AuditPass.View(NodeInfo.NO_NODE, part.endOffset(), digest, null)))
        .exceptionallyCompose(
            failure ->
                checkExpired(part)
                    .thenAccept(
                        hasExpired -> {
                          if (!hasExpired || views.isEmpty()) {
                            views.add(AuditPass.View.ofFailure(NodeInfo.NO_NODE, failure));
                          }
                        }));
  }

  /** Retention can remove an older part during the audit. */
  private CompletableFuture<Boolean> checkExpired(Part part) {
    TableInfo table = changelog.getTable();
    int bucket = changelog.getBucket();
    return history
        .callBlocking(
            () ->
                history.reader().openIndex(table).getHead().earliestOffsets()[bucket]
                    > part.startOffset())
        .exceptionally(_ -> false);
  }
}
