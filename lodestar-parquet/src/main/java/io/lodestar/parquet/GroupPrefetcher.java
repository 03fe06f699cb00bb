package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the footers and row groups that a list of slices needs, in list order. If reads are
 * asynchronous, it runs ahead of its consumer within a budget, across files. A failed read is
 * reported only when the consumer needs its result.
 */
final class GroupPrefetcher implements Closeable {
  /** Starts the requests of what the consumer reads after these slices. */
  interface Successor {
    /** Does not block. Returns the footer that further requests wait for, or null. */
    @Nullable CompletableFuture<?> prefetch() throws IOException;
  }

  /** Consecutive slices of one file. {@code file} is null if it could not be opened. */
  private record Visit(
      List<FileSlice> slices, @Nullable OpenFile file, CompletableFuture<FileFooter> footer) {}

  private record Fetch(GroupBatch batch, CompletableFuture<?> completion) {}

  private final FooterCache footers;
  private final FetchBudget budget;
  private final List<FileSlice> slices;
  private Successor successor = () -> null;
  private int openedSliceCount;
  private boolean hasCurrentFile;
  private boolean isAsynchronous;

  /** The open visits. The first is the consumer's. */
  private final ArrayDeque<Visit> visits = new ArrayDeque<>();

  /** The last open visits, whose row groups have not been listed. */
  private final ArrayDeque<Visit> unlistedVisits = new ArrayDeque<>();

  // What the consumer reads of files with this layout.
  private @Nullable FileLayout layout;
  private BitSet fields = new BitSet();
  private Predicate<FileFooter.Group> groupFilter = group -> true;

  // The last listed visit, its row groups, and the index of the first that is not in a batch.
  private @Nullable Visit listedVisit;
  private final IntArrayList listedGroups = new IntArrayList();
  private int nextListedIndex;

  private final ArrayDeque<Fetch> fetches = new ArrayDeque<>();
  private byte[] spareBuffer = new byte[0];

  // The consumer's row group.
  private @Nullable GroupBatch batch;
  private int batchIndex;

  GroupPrefetcher(FooterCache footers, FetchBudget budget, List<FileSlice> slices) {
    this.footers = footers;
    this.budget = budget;
    this.slices = slices;
  }

  void setSuccessor(Successor newSuccessor) {
    successor = newSuccessor;
  }

  /** Before the first {@link #nextFile}, returns the first footer if reads are asynchronous. */
  @Nullable CompletableFuture<FileFooter> requestFirstFooter() {
    openVisits();
    return isAsynchronous ? visits.element().footer() : null;
  }

  /** Advances to the next run of consecutive slices of one file, and returns the file's footer. */
  FileFooter nextFile() throws IOException {
    Visit finished = hasCurrentFile ? visits.poll() : null;
    hasCurrentFile = true;
    if (finished != null) {
      if (unlistedVisits.size() > visits.size()) {
        unlistedVisits.remove();
      }
      closeVisit(finished);
    }
    openVisits();
    return OpenFile.awaitResult(visits.element().footer());
  }

  /**
   * Sets what to fetch from the current file, and from the next ones while they have the same
   * fields. Called after {@link #nextFile} for the first file, and whenever the fields differ.
   */
  void setSelection(
      FileLayout newLayout, BitSet newFields, Predicate<FileFooter.Group> newGroupFilter) {
    layout = newLayout;
    fields = newFields;
    groupFilter = newGroupFilter;
  }

  /**
   * Advances to {@code group}, the next selected row group of the current file's slices, and
   * returns the offsets of its chunks in {@link #getBuffer}, by field.
   */
  int[] nextGroup(int group) throws IOException {
    GroupBatch current = batch;
    if (current == null || ++batchIndex == current.getGroupCount()) {
      if (current != null) {
        spareBuffer = current.getBuffer();
      }
      current = takeBatch();
      batch = current;
      batchIndex = 0;
    }
    checkState(
        current.getGroup(batchIndex) == group,
        "fetched row group %s; expected %s",
        current.getGroup(batchIndex),
        group);
    return current.getChunkOffsets(batchIndex);
  }

  byte[] getBuffer() {
    return requireNonNull(batch).getBuffer();
  }

  @Override
  public void close() throws IOException {
    fetches.forEach(fetch -> budget.release(fetch.batch()));
    fetches.clear();
    unlistedVisits.clear();
    while (!visits.isEmpty()) {
      closeVisit(visits.remove());
    }
  }

  private GroupBatch takeBatch() throws IOException {
    CompletableFuture<?> missingFooter = startFetches(/* isBatchNeeded= */ true);
    Fetch fetch = fetches.element();
    // A footer that arrives during the wait allows further requests.
    while (missingFooter != null && !fetch.completion().isDone()) {
      OpenFile.awaitResult(
          CompletableFuture.anyOf(missingFooter, fetch.completion()).exceptionally(e -> fetch));
      missingFooter = startFetches(/* isBatchNeeded= */ true);
    }
    fetches.remove();
    fetch.batch().awaitChunks();
    budget.release(fetch.batch());
    return fetch.batch();
  }

  /**
   * Starts what the budget allows, and with {@code isBatchNeeded} at least one batch. Returns the
   * footer that further requests wait for, or null.
   */
  @Nullable CompletableFuture<?> startFetches(boolean isBatchNeeded) throws IOException {
    while ((isBatchNeeded && fetches.isEmpty())
        || ((isAsynchronous || slices.isEmpty()) && budget.hasCapacity())) {
      if (nextListedIndex < listedGroups.size()) {
        startFetch(requireNonNull(listedVisit));
        continue;
      }
      Visit visit = unlistedVisits.peek();
      if (visit == null && openedSliceCount == slices.size()) {
        return successor.prefetch();
      }
      if (visit != null && !visit.footer().isDone()) {
        return visit.footer();
      }
      if (visit == null
          || visit.footer().isCompletedExceptionally()
          || !requireNonNull(layout).hasSameFields(visit.footer().join().layout())) {
        break;
      }
      listGroups(unlistedVisits.remove(), visit.footer().join());
      openVisits();
    }
    return null;
  }

  private void startFetch(Visit visit) {
    var next = new GroupBatch(requireNonNull(visit.file()), visit.footer().join(), fields);
    while (nextListedIndex < listedGroups.size() && !next.isFull()) {
      next.addGroup(listedGroups.getInt(nextListedIndex++));
    }
    byte[] buffer = spareBuffer;
    int length = next.getLength();
    if (buffer.length >= length && (!isAsynchronous || buffer.length / 2 <= length)) {
      spareBuffer = new byte[0];
    } else {
      buffer = new byte[length + length / 8];
    }
    fetches.add(new Fetch(next, next.startRequests(buffer)));
    budget.acquire(next);
  }

  private void listGroups(Visit visit, FileFooter footer) throws CorruptFileException {
    listedVisit = visit;
    listedGroups.clear();
    nextListedIndex = 0;
    for (FileSlice slice : visit.slices()) {
      FileFooter.Rows rows = footer.findRows(slice);
      for (long row = rows.startRow(); row < rows.endRow(); ) {
        int index = footer.findGroup(row);
        FileFooter.Group group = footer.groups().get(index);
        if ((listedGroups.isEmpty() || listedGroups.topInt() != index) && groupFilter.test(group)) {
          listedGroups.add(index);
        }
        row = group.getEndRow();
      }
    }
  }

  /** The limit on all visits matters when a filter selects no row group of many files. */
  private void openVisits() {
    while (openedSliceCount < slices.size()
        && (visits.isEmpty()
            || (isAsynchronous
                && unlistedVisits.size() < budget.getMaxRequestCount()
                && visits.size() < 2 * budget.getMaxRequestCount()
                && estimateFooterBytes() < budget.getMaxFooterBytes()))) {
      int start = openedSliceCount;
      String location = slices.get(start).location();
      while (openedSliceCount < slices.size()
          && slices.get(openedSliceCount).location().equals(location)) {
        openedSliceCount++;
      }
      Visit visit = openVisit(slices.subList(start, openedSliceCount));
      visits.add(visit);
      unlistedVisits.add(visit);
    }
  }

  private long estimateFooterBytes() {
    return visits.stream()
        .mapToLong(visit -> footers.estimateFooterLength(visit.slices().get(0).fileLength()))
        .sum();
  }

  private Visit openVisit(List<FileSlice> fileSlices) {
    try {
      OpenFile file = footers.openFile(fileSlices.get(0));
      isAsynchronous = file.isAsynchronous();
      return new Visit(fileSlices, file, footers.fetchFooter(file));
    } catch (IOException e) {
      return new Visit(fileSlices, null, CompletableFuture.failedFuture(e));
    }
  }

  private static void closeVisit(Visit visit) throws IOException {
    if (visit.file() != null) {
      visit.file().close();
    }
  }
}
