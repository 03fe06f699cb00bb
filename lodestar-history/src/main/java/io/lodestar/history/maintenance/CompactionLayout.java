package io.lodestar.history.maintenance;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Divides changes into output files of one day and contiguous buckets. */
public final class CompactionLayout {
  /** Adjacent ranges are joined up to this fraction of a file, which bounds the memory. */
  private static final int PIECES_PER_FILE = 32;

  private record Piece(int day, int bucket, long startOffset, long endOffset, long byteCount) {}

  private final long targetFileBytes;
  private List<Piece> pieces = new ArrayList<>();

  public CompactionLayout(long targetFileBytes) {
    this.targetFileBytes = targetFileBytes;
  }

  /** Returns the ranges of each output file of {@code segments}. Deterministic; blocks. */
  public static List<List<OffsetRange>> planFiles(
      TableStore store, List<Segment> segments, long targetFileBytes) {
    var layout = new CompactionLayout(targetFileBytes);
    TableStore uncachedStore = store.withPrivateCache(0);
    segments.forEach(segment -> layout.addFiles(uncachedStore.readIndex(segment).getFiles()));
    return layout.divideIntoFiles();
  }

  /** Adds input files, which in each bucket must continue the earlier ones. */
  public void addFiles(List<ChangelogFile> files) {
    for (ChangelogFile file : files) {
      double bytesPerChange = (double) file.length() / file.countChanges();
      for (FileRange range : file.ranges()) {
        pieces.add(
            new Piece(
                ChangelogFile.getDay(range.minTimestamp()),
                range.bucket(),
                range.startOffset(),
                range.endOffset(),
                (long) (range.countChanges() * bytesPerChange)));
      }
    }
    pieces.sort(
        Comparator.comparingInt(Piece::day)
            .thenComparingInt(Piece::bucket)
            .thenComparingLong(Piece::startOffset));
    joinSmallPieces();
  }

  public List<List<OffsetRange>> divideIntoFiles() {
    List<List<OffsetRange>> files = new ArrayList<>();
    long byteCount = 0;
    int day = 0;
    for (Piece piece : pieces) {
      if (files.isEmpty() || piece.day() != day || byteCount >= targetFileBytes) {
        files.add(new ArrayList<>());
        byteCount = 0;
        day = piece.day();
      }
      List<OffsetRange> file = files.getLast();
      boolean continuesBucket = !file.isEmpty() && file.getLast().bucket() == piece.bucket();
      long startOffset = continuesBucket ? file.removeLast().startOffset() : piece.startOffset();
      file.add(new OffsetRange(piece.bucket(), startOffset, piece.endOffset()));
      byteCount += piece.byteCount();
    }
    return files;
  }

  private void joinSmallPieces() {
    List<Piece> joined = new ArrayList<>();
    for (Piece piece : pieces) {
      Piece last = joined.isEmpty() ? null : joined.getLast();
      if (last != null
          && last.day() == piece.day()
          && last.bucket() == piece.bucket()
          && last.byteCount() + piece.byteCount() <= targetFileBytes / PIECES_PER_FILE) {
        joined.set(
            joined.size() - 1,
            new Piece(
                last.day(),
                last.bucket(),
                last.startOffset(),
                piece.endOffset(),
                last.byteCount() + piece.byteCount()));
      } else {
        joined.add(piece);
      }
    }
    pieces = joined;
  }
}
