package io.lodestar.parquet.column;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.row.Cells;
import io.lodestar.core.schema.DataType;

/**
 * Distributes the cells of one nested field to its leaves, with repetition and definition levels.
 * {@link io.lodestar.core.row.NestedCursor} describes the cells.
 */
public final class NestedSplitter {
  private final NestedNode root;
  private final ChunkWriter[] leaves;
  private final ColumnBuffer cells;

  public NestedSplitter(DataType type, ChunkWriter[] leaves) {
    root = new NestedNode(type);
    this.leaves = leaves;
    cells = new ColumnBuffer(type);
  }

  /** Returns the buffer for the whole cells of the next rows. */
  public ColumnBuffer getBuffer() {
    return cells;
  }

  /**
   * Moves the buffered rows to the leaves, and returns the number of levels that their page has.
   */
  public long splitRows(int firstRow, int rowCount) {
    byte[] array = cells.contents.getArray();
    int position = 0;
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      if ((cells.presence[row >>> 6] & (1L << row)) == 0) {
        addLevels(root, 0, 0);
      } else {
        position = splitContent(root, 0, array, position);
      }
    }
    cells.clear();
    long levelCount = 0;
    for (ChunkWriter leaf : leaves) {
      levelCount += leaf.getLevelCount();
    }
    return levelCount;
  }

  public void trimBuffers(RetentionLimit limit) {
    cells.trimBuffers(limit);
  }

  /** Splits the content of a nested cell, and returns its end. */
  private int splitContent(NestedNode node, int repetitionLevel, byte[] array, int offset) {
    NestedNode[] children = node.children;
    if (node.kind == DataType.Kind.ROW) {
      int position = offset + Bytes.getBitmapLength(children.length);
      for (int index = 0; index < children.length; index++) {
        boolean isNull = Bytes.getBit(array, offset, index);
        position = splitCell(children[index], isNull, repetitionLevel, array, position);
      }
      return position;
    }
    int count = Bytes.getVarInt(array, offset);
    if (count == 0) {
      addLevels(node, repetitionLevel, node.definitionLevel);
    }
    int nullsOffset = offset + Bytes.getVarIntLength(count);
    int position = nullsOffset + Bytes.getBitmapLength(count);
    for (int index = 0; index < count; index++) {
      int level = index == 0 ? repetitionLevel : node.repetitionLevel;
      if (node.kind == DataType.Kind.MAP) {
        position = splitCell(children[0], /* isNull= */ false, level, array, position);
      }
      boolean isNull = Bytes.getBit(array, nullsOffset, index);
      position = splitCell(children[children.length - 1], isNull, level, array, position);
    }
    return position;
  }

  private int splitCell(
      NestedNode node, boolean isNull, int repetitionLevel, byte[] array, int offset) {
    if (isNull) {
      addLevels(node, repetitionLevel, node.definitionLevel - 1);
      return offset;
    }
    if (!node.isLeaf()) {
      return splitContent(node, repetitionLevel, array, Cells.getContentOffset(array, offset));
    }
    ChunkWriter leaf = leaves[node.firstLeaf];
    leaf.addLevels(repetitionLevel, node.definitionLevel);
    return leaf.getBuffer().addCell(array, offset);
  }

  /** Records a null or empty part in each of its leaves. */
  private void addLevels(NestedNode node, int repetitionLevel, int definitionLevel) {
    for (int leaf = node.firstLeaf; leaf < node.endLeaf; leaf++) {
      leaves[leaf].addLevels(repetitionLevel, definitionLevel);
    }
  }
}
