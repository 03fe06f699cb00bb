package io.lodestar.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** A log whose crash keeps a random prefix of the unsynced changes. */
final class MemoryLog implements RaftLog {
  /** An immutable copy of everything that is stored. */
  record Image(HardState hardState, LogStart start, List<Entry> entries) {
    static final Image EMPTY =
        new Image(
            HardState.INITIAL,
            new LogStart(0, Configuration.UNKNOWN, new Snapshot(0, new byte[0])),
            List.of());

    Image markRecovering(boolean knownLoss) {
      return new Image(hardState.markRecovering(knownLoss), start, entries);
    }
  }

  /** The durable image, followed by one image for each unsynced change. */
  private final List<Image> images = new ArrayList<>();

  private final ArrayDeque<Runnable> pendingLoads = new ArrayDeque<>();
  private final RandomGenerator random;
  private int syncingCount;

  MemoryLog(Image image, RandomGenerator random) {
    images.add(image);
    this.random = random;
  }

  Image getDurableImage() {
    return images.getFirst();
  }

  Image drawCrashImage() {
    return images.get(random.nextInt(images.size()));
  }

  void beginSync() {
    syncingCount = images.size() - 1;
  }

  void completeSync() {
    images.subList(0, syncingCount).clear();
  }

  void completeLoads() {
    for (int remaining = pendingLoads.size(); remaining > 0; remaining--) {
      pendingLoads.remove().run();
    }
  }

  Entry getEntry(long index) {
    return images.getLast().entries.get((int) (index - getStartIndex() - 1));
  }

  @Override
  public HardState getHardState() {
    return images.getLast().hardState;
  }

  @Override
  public void setHardState(HardState hardState) {
    images.add(new Image(hardState, getStart(), images.getLast().entries));
  }

  @Override
  public LogStart getStart() {
    return images.getLast().start;
  }

  @Override
  public long getStartIndex() {
    return getStart().snapshot().index();
  }

  @Override
  public long getLastIndex() {
    return getStartIndex() + images.getLast().entries.size();
  }

  @Override
  public long getTerm(long index) {
    return index == getStartIndex() ? getStart().term() : getEntry(index).term();
  }

  @Override
  public List<Configuration> listConfigurations() {
    return images.getLast().entries.stream()
        .filter(entry -> entry.type() == Entry.CONFIGURATION)
        .map(Entry::decodeConfiguration)
        .toList();
  }

  @Override
  public Entry getCachedEntry(long index) {
    return getLastIndex() - index > 5 ? null : getEntry(index);
  }

  @Override
  public void loadEntries(
      int nodeId,
      long fromIndex,
      int maxBytes,
      boolean isUrgent,
      BooleanSupplier isNeeded,
      Consumer<List<Entry>> callback) {
    pendingLoads.add(
        () ->
            callback.accept(
                fromIndex <= getStartIndex()
                    ? List.of()
                    : LongStream.rangeClosed(fromIndex, Math.min(fromIndex + 7, getLastIndex()))
                        .mapToObj(this::getEntry)
                        .toList()));
  }

  @Override
  public void append(long index, Entry entry) {
    List<Entry> entries =
        new ArrayList<>(images.getLast().entries.subList(0, (int) (index - getStartIndex() - 1)));
    entries.add(entry);
    images.add(new Image(getHardState(), getStart(), entries));
  }

  @Override
  public void compact(LogStart start) {
    List<Entry> entries = images.getLast().entries;
    int discardedCount = (int) (start.snapshot().index() - getStartIndex());
    images.add(
        new Image(
            getHardState(), start, List.copyOf(entries.subList(discardedCount, entries.size()))));
  }

  @Override
  public void reset(LogStart start) {
    images.add(new Image(getHardState(), start, List.of()));
  }
}
