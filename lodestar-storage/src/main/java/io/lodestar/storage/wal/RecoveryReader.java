package io.lodestar.storage.wal;

import io.lodestar.storage.disk.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads segments at startup. An unreadable block gets bytes that fail every checksum. */
final class RecoveryReader {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryReader.class);
  private static final int BLOCK_BYTES = 4096;

  /** Not zero, which a payload may well have held. */
  private static final byte FILLER = (byte) 0xa7;

  private final WalConfig config;
  private final SegmentFiles files;

  RecoveryReader(WalConfig config, SegmentFiles files) {
    this.config = config;
    this.files = files;
  }

  /** Fills the start of {@code target}, and returns the end of the last unreadable block, or 0. */
  int readRange(int sequence, DiskFile file, int offset, byte[] target, int length)
      throws IOException {
    try {
      file.read(offset, target, 0, length);
      return 0;
    } catch (IOException e) {
      LOG.debug("Repeating a failed read of segment {} block by block", sequence, e);
    }
    int unreadableEnd = 0;
    for (int start = offset, end; start < offset + length; start = end) {
      end = Math.min(offset + length, (start / BLOCK_BYTES + 1) * BLOCK_BYTES);
      try {
        file.read(start, target, start - offset, end - start);
      } catch (EOFException | ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        reportBlock(sequence, start, e);
        Arrays.fill(target, start - offset, end - offset, FILLER);
        unreadableEnd = end;
      }
    }
    return unreadableEnd;
  }

  private void reportBlock(int sequence, int offset, IOException cause) throws IOException {
    String message =
        "cannot read offset %d of %s: %s"
            .formatted(offset, files.getSegmentPath(sequence), cause.getMessage());
    // Unlike a wrong checksum, a read error does not prove that the data is lost.
    if (config.hasSoleReplica()) {
      throw new IOException(
          message
              + ". The node has data without another replica, so it discards nothing. Repair the"
              + " disk, or copy the data directory to another one with ddrescue, and start the"
              + " node again",
          cause);
    }
    if (files.markUnreadable(sequence)) {
      LOG.error("The WAL is damaged: {}", message);
    }
  }
}
