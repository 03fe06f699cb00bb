package io.lodestar.core.row;

import io.lodestar.core.schema.DataType;
import java.util.Arrays;

/** A type whose cell is a varint length and that many bytes, which compare as unsigned. */
abstract class SizedCodec extends TypeCodec {

  @Override
  final int compareCells(
      DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return Arrays.compareUnsigned(
        left,
        Cells.getContentOffset(left, leftOffset),
        Cells.getContentEnd(left, leftOffset),
        right,
        Cells.getContentOffset(right, rightOffset),
        Cells.getContentEnd(right, rightOffset));
  }
}
