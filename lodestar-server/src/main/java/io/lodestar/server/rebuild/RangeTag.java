package io.lodestar.server.rebuild;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.engine.StagingArea;
import java.util.List;

/**
 * Stored with a staged range: its rows are those after the changes of {@code log} below {@code
 * endOffset}.
 */
record RangeTag(LogIdentity log, long endOffset) {
  static RangeTag decode(StagingArea.StagedRange staged) {
    ByteReader input = new ByteReader(staged.tag());
    return new RangeTag(LogIdentity.read(input), input.readVarLong());
  }

  static boolean areFromLog(List<StagingArea.StagedRange> ranges, LogIdentity log) {
    return ranges.stream().allMatch(staged -> decode(staged).log().equals(log));
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter();
    log.write(output);
    output.writeVarLong(endOffset);
    return output.toByteArray();
  }
}
