package io.lodestar.storage.wal;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.storage.disk.DiskFile;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays the segments at startup, and decides whether they are proven to be current. */
final class WalRecovery {
  record Result(
      SegmentLog log,
      Collection<GroupState> groups,
      boolean isCurrent,
      boolean hasLostData,
      Set<Long> outdatedGroupIds) {}

  /** Positions that once held synced records and hold none now. The end is exclusive. */
  private record Damage(long startPosition, long endPosition) {}

  private static final Logger LOG = LoggerFactory.getLogger(WalRecovery.class);

  private final WalConfig config;
  private final SegmentFiles files;
  private final List<WalSegment> segments = new ArrayList<>();
  private final RecordReplayer replayer = new RecordReplayer();
  private final List<Damage> damages = new ArrayList<>();
  private final Set<Damage> knownDamages = new HashSet<>();
  private int firstRequiredSequence = 1;

  WalRecovery(WalConfig config, SegmentFiles files) {
    this.config = config;
    this.files = files;
  }

  /** Returns the recovered log. It continues in a new segment, so old tails are never rewritten. */
  Result recover(Witness witness, long startId) throws IOException {
    List<Integer> sequences = files.scanDirectory();
    for (int i = 0; i < sequences.size(); i++) {
      int sequence = sequences.get(i);
      boolean hasSuccessor = i + 1 < sequences.size() && sequences.get(i + 1) == sequence + 1;
      if (i > 0 && sequences.get(i - 1) != sequence - 1) {
        addDamage(segments.getLast().getEndPosition(), WalSegment.toPosition(sequence, 0));
      }
      try {
        replaySegment(sequence, hasSuccessor ? readHeader(sequence + 1) : null);
      } catch (UnreadableWalException e) {
        // The caller may delete the segments, which frees their space only once they are closed.
        WalSegment.closeFiles(segments);
        throw e;
      }
    }
    LongSortedSet damagedGroupIds = replayer.removeDamagedGroups();
    boolean isIntact =
        knownDamages.containsAll(damages)
            && damagedGroupIds.isEmpty()
            && (sequences.isEmpty() || sequences.getFirst() <= firstRequiredSequence);
    if (!isIntact) {
      LOG.error(
          "The WAL in {} is damaged; {} ranges are unreadable, and groups {} are discarded",
          config.directory(),
          damages.size(),
          damagedGroupIds);
    }
    Long storedId = files.getWalId().readId();
    List<Witness.State> states =
        storedId == null
            ? witness.readLegacyStates(this::hasStartId)
            : witness.readStates(storedId);
    boolean hasLostData =
        !isIntact
            || (segments.isEmpty() && witness.hasOwnerRun())
            || states.stream().anyMatch(this::isContradictedBy);
    long provenStartId =
        hasLostData || storedId == null || !witness.isLastWal(storedId)
            ? 0
            : states.stream()
                .filter(this::isConfirmedBy)
                .mapToLong(Witness.State::startId)
                .findFirst()
                .orElse(0);
    if (hasLostData) {
      witness.recordDataLoss(startId);
    }
    boolean keepsId = storedId != null && !hasLostData && !segments.isEmpty();
    Set<Long> outdatedGroupIds = witness.adoptWalId(keepsId ? requireNonNull(storedId) : startId);
    if (!keepsId) {
      files.getWalId().replaceId(startId);
    }

    var log = new SegmentLog(config.segmentSize(), addActiveSegment(startId, provenStartId));
    if (!isIntact) {
      recordDamage(log, damagedGroupIds);
    }
    return new Result(
        log,
        replayer.getGroups(),
        provenStartId != 0,
        hasLostData,
        provenStartId != 0 ? Set.of() : outdatedGroupIds);
  }

  private boolean hasStartId(long startId) {
    return segments.stream()
        .map(segment -> segment.header)
        .anyMatch(header -> header.startId() == startId || header.provenStartId() == startId);
  }

  /** A WAL that has continued from {@code state} has run without it, as on another machine. */
  private boolean isContradictedBy(Witness.State state) {
    return segments.isEmpty()
        || segments.getLast().getEndPosition() < state.position()
        || segments.stream()
            .anyMatch(
                segment ->
                    segment.header.sequence() == WalSegment.getSequence(state.position())
                        && segment.header.startId() != state.startId());
  }

  /** The second case is a start that was proven, but crashed before it replaced the witness. */
  private boolean isConfirmedBy(Witness.State state) {
    if (segments.isEmpty()) {
      return false;
    }
    WalSegment last = segments.getLast();
    return last.header.startId() == state.startId()
        ? last.getEndPosition() >= state.position()
        : last.header.provenStartId() == state.startId();
  }

  private @Nullable SegmentHeader readHeader(int sequence) throws IOException {
    try (DiskFile file = files.openSegment(sequence)) {
      if (files.getSegmentSize(sequence, file) < SegmentHeader.SIZE) {
        return null;
      }
      byte[] bytes = new byte[SegmentHeader.SIZE];
      files.readSegment(sequence, file, 0, bytes, bytes.length);
      SegmentHeader header = SegmentHeader.decode(bytes);
      return header != null && header.sequence() == sequence ? header : null;
    }
  }

  private void replaySegment(int sequence, @Nullable SegmentHeader successor) throws IOException {
    SegmentHeader header = readHeader(sequence);
    WalSegment segment = addSegment(header != null ? header : new SegmentHeader(sequence, 0, 0, 0));
    segment.file = files.openSegment(sequence);
    if (header == null) {
      addDamage(WalSegment.toPosition(sequence, 0), WalSegment.toPosition(sequence + 1, 0));
      return;
    }
    // Only the successor's header says where a segment ends. Without one, the tail may be torn.
    int length = successor != null ? successor.previousLength() : findTailEnd(segment);
    var scanner = new SegmentScanner(files, segment, length);
    while (scanner.findNextRecord()) {
      long position = WalSegment.toPosition(sequence, scanner.getOffset());
      addDamage(segment.getEndPosition(), position);
      try {
        replayRecord(segment, scanner.getArray(), scanner.getStart(), position);
      } catch (MalformedDataException e) {
        // Its checksum is right, so every replica may hold it: discarding it could lose them all.
        throw new IOException(
            "invalid record at offset %d of segment %d in %s: %s"
                .formatted(scanner.getOffset(), sequence, config.directory(), e.getMessage()),
            e);
      }
      segment.length = scanner.getEndOffset();
    }
    addDamage(segment.getEndPosition(), WalSegment.toPosition(sequence, length));
    segment.length = length;
  }

  /**
   * Returns the start of the first gap that no later flush follows. A flush starts only after the
   * previous one is durable, so an earlier gap is corruption, and only this one can be a torn
   * write.
   */
  private int findTailEnd(WalSegment segment) throws IOException {
    var scanner = new SegmentScanner(files, segment, Integer.MAX_VALUE);
    int lastFlushStart = SegmentHeader.SIZE;
    int tailEnd = SegmentHeader.SIZE;
    while (scanner.findNextRecord()) {
      boolean isFlushStart = RecordFormat.isFlushStart(scanner.getArray(), scanner.getStart());
      if (isFlushStart) {
        lastFlushStart = scanner.getOffset();
      }
      if (isFlushStart || scanner.getOffset() == tailEnd) {
        tailEnd = scanner.getEndOffset();
      }
    }
    rewriteRange(segment, lastFlushStart, tailEnd);
    return tailEnd;
  }

  /**
   * Makes the last flush durable. An fsync alone would not: after a failed one, the kernel keeps
   * the unwritten pages in its cache and marks them clean.
   */
  private void rewriteRange(WalSegment segment, int start, int end) throws IOException {
    DiskFile file = segment.getFile();
    byte[] content = new byte[end - start];
    files.readSegment(segment.header.sequence(), file, start, content, content.length);
    file.write(start, content, 0, content.length);
    SegmentFiles.syncFile(file);
  }

  private void replayRecord(WalSegment segment, byte[] array, int start, long position) {
    int type = RecordFormat.getType(array, start);
    if (RecordFormat.isCompressed(array, start) && segment.codec == null) {
      // The damage that took the symbols has taken this entry too.
      return;
    }
    if (type != RecordFormat.SYMBOLS
        && type != RecordFormat.FIRST_SEGMENT
        && type != RecordFormat.KNOWN_DAMAGE) {
      replayer.replayRecord(array, start, position);
      return;
    }
    int bodyLength = RecordFormat.getLength(array, start) - RecordFormat.HEADER_SIZE;
    var body = new ByteReader(array, start + RecordFormat.HEADER_SIZE, bodyLength);
    if (type == RecordFormat.FIRST_SEGMENT) {
      firstRequiredSequence = body.readInt();
    } else if (type == RecordFormat.SYMBOLS) {
      segment.codec = EntryCodec.readSymbols(body);
    }
    while (body.hasRemaining()) {
      knownDamages.add(new Damage(body.readLong(), body.readLong()));
    }
  }

  private void addDamage(long startPosition, long endPosition) {
    if (startPosition < endPosition) {
      damages.add(new Damage(startPosition, endPosition));
    }
  }

  private WalSegment addSegment(SegmentHeader header) {
    long baseBytes =
        segments.isEmpty() ? 0 : segments.getLast().baseBytes + segments.getLast().length;
    segments.add(new WalSegment(header, baseBytes));
    return segments.getLast();
  }

  private List<WalSegment> addActiveSegment(long startId, long provenStartId) throws IOException {
    int sequence = segments.isEmpty() ? 1 : segments.getLast().header.sequence() + 1;
    int previousLength = segments.isEmpty() ? 0 : segments.getLast().length;
    var header = new SegmentHeader(sequence, previousLength, startId, provenStartId);
    WalSegment segment = addSegment(header);
    files
        .getReserve()
        .runWrite(SegmentHeader.SIZE, () -> segment.file = files.createSegment(header));
    return segments;
  }

  /** Keeps the next recovery from reporting the same damage, once a new witness exists. */
  private void recordDamage(SegmentLog log, LongSortedSet damagedGroupIds) {
    damagedGroupIds.forEach(
        groupId -> log.appendRecord(RecordFormat.DROP_GROUP, groupId, 0, GroupState.EMPTY));
    var body = new ByteWriter();
    for (Damage damage : damages) {
      body.writeLong(damage.startPosition());
      body.writeLong(damage.endPosition());
    }
    log.appendRecord(RecordFormat.KNOWN_DAMAGE, 0, 0, body.toByteArray());
    SegmentCollector.appendFirstSegmentRecord(log, log.getOldestSegment().header.sequence());
  }
}
