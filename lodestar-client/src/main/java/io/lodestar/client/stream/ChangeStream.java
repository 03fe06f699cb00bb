package io.lodestar.client.stream;

import io.lodestar.client.LodestarException;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeCursor;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a table: each bucket's in offset order, with no gap or duplicate, through
 * failovers and across the boundary between cold history and the hot log.
 *
 * <p>One thread reads a stream, and decodes its changes; any thread may close it. A failure is a
 * {@link LodestarException}, thrown after the changes that preceded it. A timeout of zero never
 * blocks, so it is allowed on an event loop.
 */
public interface ChangeStream extends AutoCloseable {
  /**
   * Returns a cursor over the next changes, valid until the next read. It is empty if none arrived
   * within {@code timeout}, or the stream is finished.
   */
  ChangeCursor poll(Duration timeout);

  /** Like {@link #poll}, in the encoding of the log. The result stays valid. */
  List<ChangeBatch> pollBatches(Duration timeout);

  /** Returns the next change, or null if none arrived within {@code timeout} or none is left. */
  @Nullable Change nextChange(Duration timeout);

  /**
   * Passes each change to {@code action}, until the stream is finished or closed. The positions
   * already include that change, so do not save or commit them after {@code action} has thrown.
   */
  void forEachChange(Consumer<Change> action);

  /** Returns whether every change up to the end was returned, or the stream was closed. */
  boolean isFinished();

  /** Returns the schema of the changes that were returned last. */
  Schema getSchema();

  /** Returns the indexes of the projected columns in {@link #getSchema}, in the requested order. */
  int[] getColumns();

  /** Returns the first offset of each bucket that is read. */
  TablePosition getStartOffsets();

  /**
   * Returns each bucket's next offset, from which {@link StreamStart.AtOffsets} resumes. All
   * changes of a cursor count as read once {@link #poll} has returned it.
   */
  TablePosition getPositions();

  /**
   * Returns one epoch of {@link #getPositions}, in constant time. It is null only if the start
   * offset had none, until the bucket is first served.
   */
  @Nullable Integer getEpoch(int bucket);

  /**
   * Returns the term of a position at {@code offset}, which is the start offset or follows a change
   * that the last read returned, in constant time. It is 0 if the term is unknown.
   */
  int getTerm(int bucket, long offset);

  /**
   * Runs {@code listener} on the client's event loop whenever changes, the end or a failure arrive.
   * It must not block. It does not run for what arrived earlier, so poll once after this call.
   */
  void setReadinessListener(Runnable listener);

  @Override
  void close();
}
