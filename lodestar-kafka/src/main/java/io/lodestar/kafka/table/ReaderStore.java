package io.lodestar.kafka.table;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.NamedReaderClient;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.stream.ReaderRpcs;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A table's named readers, as one caller uses them through the gateway. Its calls block. */
public final class ReaderStore {
  /** A reader's generation and committed offsets. A deleted reader keeps a generation. */
  public record ReaderSnapshot(
      boolean exists, long generation, Map<Integer, EpochOffset> offsets) {}

  private final TableContext table;
  private final NamedReaderClient readers;
  private final ObservedTerms terms;

  ReaderStore(TableContext table, @Nullable String callerName, ObservedTerms terms) {
    this.terms = terms;
    this.table = table;
    readers = new NamedReaderClient(table, callerName);
  }

  public List<String> listNames() {
    return readers.mapLags(NamedReaders.ReaderLag::name);
  }

  public ReaderSnapshot findReader(String name) {
    var selection = new ReaderRpcs.Selection(HistoryRpcs.TableReference.of(table.getInfo()), name);
    ReaderRpcs.ReaderLookup lookup =
        table.getClient().await(() -> table.getClient().call(ReaderRpcs.FIND, selection));
    TablePosition position = readers.toPosition(lookup);
    Map<Integer, EpochOffset> offsets = KafkaPositions.toOffsets(position);
    // The stored terms outlive all gateways.
    offsets.forEach(
        (bucket, offset) ->
            terms.recordTerm(
                table.getInfo().uuid(),
                bucket,
                offset.epoch(),
                offset.offset(),
                position.getTerms().getOrDefault(bucket, TermLog.UNKNOWN)));
    return new ReaderSnapshot(lookup.reader() != null, lookup.generation(), offsets);
  }

  /** Refuses the commits of all earlier generations, and returns the new one. */
  public long startGeneration(String name) {
    return editReader(name, findReader(name), () -> readers.startGeneration(name).getGeneration());
  }

  /**
   * Stores {@code offsets} unless the generation of {@code current} has ended. Returns the
   * generation of the next commit, which is a new one if an offset moved backward.
   */
  public long commitOffsets(
      String name, ReaderSnapshot current, Map<Integer, EpochOffset> offsets) {
    return editReader(name, current, () -> storeOffsets(name, current, offsets));
  }

  /**
   * A refusal stops a consumer, so an edit that has only lost a race with another one, such as a
   * former coordinator's, fails as {@code UNAVAILABLE}. Its repetition meets the new state.
   */
  private long editReader(String name, ReaderSnapshot expected, LongSupplier edit) {
    try {
      return edit.getAsLong();
    } catch (LodestarException e) {
      if (e.getCode() == ErrorCode.FAILED_PRECONDITION && !findReader(name).equals(expected)) {
        throw new LodestarException(
            ErrorCode.UNAVAILABLE, "reader '" + name + "' was changed concurrently", e);
      }
      throw e;
    }
  }

  private long storeOffsets(
      String name, ReaderSnapshot current, Map<Integer, EpochOffset> offsets) {
    TablePosition position =
        KafkaPositions.toPosition(table.getInfo(), offsets).withGeneration(current.generation());
    boolean isRewind =
        offsets.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getValue().offset()
                        < current
                            .offsets()
                            .getOrDefault(entry.getKey(), entry.getValue())
                            .offset());
    if (isRewind) {
      return table
          .getClient()
          .awaitMutation(() -> readers.resetOffsetsAsync(name, current.generation(), position))
          .getGeneration();
    }
    readers.commitOffsets(name, position);
    return current.generation();
  }

  public void deleteReader(String name) {
    readers.deleteReader(name);
  }
}
