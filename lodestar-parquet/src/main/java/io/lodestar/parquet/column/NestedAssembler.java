package io.lodestar.parquet.column;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.schema.DataType;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * The inverse of {@link NestedSplitter}: joins one page of each leaf into a page of whole cells.
 */
public final class NestedAssembler {
  private static final int NO_PAGE = -1;

  /** The position in one leaf's page. */
  private static final class LeafCursor {
    final ChunkReader reader;
    int levelIndex;
    int valueIndex;

    LeafCursor(ChunkReader reader) {
      this.reader = reader;
    }
  }

  private final NestedNode root;
  private final LeafCursor[] leaves;
  private final ColumnVector vector;
  private final ByteWriter output = new ByteWriter();
  private int currentPageIndex = NO_PAGE;

  public NestedAssembler(DataType type, List<ChunkReader> readers) {
    root = new NestedNode(type);
    leaves = readers.stream().map(LeafCursor::new).toArray(LeafCursor[]::new);
    vector = new ColumnVector(type);
  }

  /** Returns a page of the leaves' chunks, like {@link ChunkReader#readPage}. */
  public ColumnVector readPage(int pageIndex) throws IOException {
    assemblePage(pageIndex);
    vector.indexByRow();
    return vector;
  }

  /** Returns a page of the leaves' chunks, like {@link ChunkReader#readDensePage}. */
  public ColumnVector readDensePage(int pageIndex) throws IOException {
    assemblePage(pageIndex);
    vector.indexByValue();
    return vector;
  }

  /** Forgets the current page, and releases its buffers unless they fit {@code limit}. */
  public void discardPage(RetentionLimit limit) {
    currentPageIndex = NO_PAGE;
    if (!limit.tryRetain(output.getArray().length + (long) Long.BYTES * vector.values.length)) {
      output.clearAndTrim(0);
      vector.contents = output.getArray();
      vector.values = new long[0];
    }
  }

  private void assemblePage(int pageIndex) throws IOException {
    if (pageIndex == currentPageIndex) {
      return;
    }
    for (LeafCursor leaf : leaves) {
      leaf.reader.seekToPageIndex(pageIndex);
      leaf.levelIndex = 0;
      leaf.valueIndex = 0;
    }
    int levelCount = leaves[0].reader.getLevelCount();
    int maxRowCount = Math.min(levelCount, ColumnBuffer.MAX_ROW_COUNT);
    if (vector.values.length <= maxRowCount) {
      vector.values = new long[maxRowCount + 1];
    }
    Arrays.fill(vector.presence, 0);
    vector.maxContentLength = 0;
    output.clear();
    for (int row = 0, valueCount = 0; leaves[0].levelIndex < levelCount; row++) {
      if (!skipNull(root)) {
        int offset = output.getLength();
        writeContent(root);
        int length = output.getLength() - offset;
        vector.presence[row >>> 6] |= 1L << row;
        vector.values[valueCount++] = ColumnVector.toContentReference(offset, length);
        vector.maxContentLength = Math.max(vector.maxContentLength, length);
      }
    }
    output.reserve(ColumnVector.PADDING);
    vector.contents = output.getArray();
    currentPageIndex = pageIndex;
  }

  private void writeContent(NestedNode node) {
    NestedNode[] children = node.children;
    if (node.kind == DataType.Kind.ROW) {
      int nullsOffset = output.writeZeros(Bytes.getBitmapLength(children.length));
      for (int index = 0; index < children.length; index++) {
        writeItem(children[index], nullsOffset, index);
      }
      return;
    }
    int count = countItems(node);
    output.writeVarInt(count);
    if (count == 0) {
      skipLevels(node);
    }
    int nullsOffset = output.writeZeros(Bytes.getBitmapLength(count));
    for (int index = 0; index < count; index++) {
      if (node.kind == DataType.Kind.MAP) {
        writeScalar(leaves[node.firstLeaf]);
      }
      writeItem(children[children.length - 1], nullsOffset, index);
    }
  }

  private void writeItem(NestedNode node, int nullsOffset, int index) {
    if (skipNull(node)) {
      Bytes.setBit(output.getArray(), nullsOffset, index);
    } else if (node.isLeaf()) {
      writeScalar(leaves[node.firstLeaf]);
    } else {
      int lengthOffset = output.reserve(1);
      writeContent(node);
      output.finishSizedSection(lengthOffset);
    }
  }

  private void writeScalar(LeafCursor leaf) {
    ColumnVector values = leaf.reader.getVector();
    int offset = output.reserve(values.getMaxCellLength() + ColumnVector.PADDING);
    output.truncate(values.copyCell(leaf.valueIndex++, output.getArray(), offset));
    leaf.levelIndex++;
  }

  /** Looks ahead in the first leaf of an array or a map that is not null. */
  private int countItems(NestedNode node) {
    LeafCursor leaf = leaves[node.firstLeaf];
    if (leaf.reader.getDefinitionLevel(leaf.levelIndex) == node.definitionLevel) {
      return 0;
    }
    int count = 1;
    for (int index = leaf.levelIndex + 1; index < leaf.reader.getLevelCount(); index++) {
      int level = leaf.reader.getRepetitionLevel(index);
      if (level < node.repetitionLevel) {
        break;
      }
      count += level == node.repetitionLevel ? 1 : 0;
    }
    return count;
  }

  /** Returns whether the next value of {@code node} is null, and if so skips it. */
  private boolean skipNull(NestedNode node) {
    LeafCursor leaf = leaves[node.firstLeaf];
    if (leaf.reader.getDefinitionLevel(leaf.levelIndex) >= node.definitionLevel) {
      return false;
    }
    skipLevels(node);
    return true;
  }

  private void skipLevels(NestedNode node) {
    for (int leaf = node.firstLeaf; leaf < node.endLeaf; leaf++) {
      leaves[leaf].levelIndex++;
    }
  }
}
