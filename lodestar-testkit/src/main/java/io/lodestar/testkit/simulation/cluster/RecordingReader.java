package io.lodestar.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ClientHistory;
import io.lodestar.testkit.simulation.check.ItemChange;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a change stream and records what it delivers. After an outage it resumes at its position.
 */
public final class RecordingReader {
  private static final Logger logger = LoggerFactory.getLogger(RecordingReader.class);
  private static final Duration REOPEN_DELAY = Duration.ofMillis(500);

  private final Simulation simulation;
  private final RecordingClient client;
  private final ClientHistory history;
  private final StreamOptions options;
  private final Map<Integer, Long> positions;
  private TablePosition start;
  private Consumer<ItemChange> listener = _ -> {};
  private Set<ErrorCode> expectedErrors = Set.of(ErrorCode.UNAVAILABLE);
  private @Nullable ChangeStream stream;
  private boolean stalled;
  private boolean closed;

  RecordingReader(
      Simulation simulation,
      RecordingClient client,
      ClientHistory history,
      Map<Integer, Long> startOffsets,
      boolean prefersHistory) {
    this.simulation = simulation;
    this.client = client;
    this.history = history;
    options = StreamOptions.DEFAULT.withPreferHistory(prefersHistory);
    positions = new TreeMap<>(startOffsets);
    start = bindOffsets();
    open();
  }

  /** Returns each bucket's next offset. */
  public Map<Integer, Long> getPositions() {
    return Collections.unmodifiableMap(positions);
  }

  public void setListener(Consumer<ItemChange> newListener) {
    listener = newListener;
  }

  /** Stops or resumes taking changes from the stream, which then runs out of credit. */
  public void setStalled(boolean isStalled) {
    stalled = isStalled;
    client.getClient().getLoop().execute(this::takeChanges);
  }

  public void close() {
    closed = true;
    closeStream();
  }

  /** Accepts the failure that tells a reader that a forced recovery may have dropped changes. */
  void allowEpochChange() {
    expectedErrors = Set.of(ErrorCode.UNAVAILABLE, ErrorCode.FAILED_PRECONDITION);
  }

  private void open() {
    if (closed) {
      return;
    }
    client
        .getTable()
        .openStreamAsync(options.withStart(new StreamStart.AtOffsets(start)))
        .whenComplete(
            (opened, failure) -> {
              if (failure != null) {
                reopen(failure);
              } else if (closed) {
                opened.close();
              } else {
                stream = opened;
                // In a task of its own, so that no future catches a violation.
                opened.setReadinessListener(() -> setStalled(stalled));
                setStalled(stalled);
              }
            });
  }

  private void takeChanges() {
    try {
      while (stream != null && !stalled) {
        Change change = stream.nextChange(Duration.ZERO);
        if (change == null) {
          return;
        }
        ItemChange item = ItemTable.toChange(change);
        history.recordChange(item, requireNonNull(positions.put(item.bucket(), item.offset() + 1)));
        listener.accept(item);
      }
    } catch (LodestarException e) {
      reopen(e);
    }
  }

  private void reopen(Throwable failure) {
    logger.debug("Reopening the stream at {} after {}", positions, failure.toString());
    RecordingClient.checkFailure(simulation, failure, expectedErrors);
    if (ClientContext.convertFailure(failure).getCode() == ErrorCode.FAILED_PRECONDITION) {
      start = bindOffsets();
    } else if (stream != null) {
      start = TablePosition.parse(stream.getPositions().toString());
    }
    closeStream();
    client.getClient().getLoop().schedule(REOPEN_DELAY.toNanos(), this::open);
  }

  /** Returns the next offsets as those of the current epochs. */
  private TablePosition bindOffsets() {
    return TablePosition.ofBareOffsets(positions).bindToTable(client.getTable().getInfo());
  }

  private void closeStream() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}
