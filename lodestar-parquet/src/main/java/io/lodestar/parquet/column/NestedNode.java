package io.lodestar.parquet.column;

import io.lodestar.core.schema.DataType;

/** One part of a nested field, with its levels and its range of the field's leaves. */
final class NestedNode {
  final DataType.Kind kind;
  final NestedNode[] children;

  /** The definition level from which this part is not null. */
  final int definitionLevel;

  /** For an array or a map, the repetition level that starts each item but the first. */
  final int repetitionLevel;

  final int firstLeaf;
  final int endLeaf;

  /** Creates the root of an optional field. */
  NestedNode(DataType type) {
    this(type, 1, 0, 0);
  }

  private NestedNode(DataType type, int definitionLevel, int parentRepetitionLevel, int firstLeaf) {
    kind = type.kind();
    this.definitionLevel = definitionLevel;
    this.firstLeaf = firstLeaf;
    endLeaf = firstLeaf + type.countLeaves();
    int repeatedCount = kind == DataType.Kind.ARRAY || kind == DataType.Kind.MAP ? 1 : 0;
    repetitionLevel = parentRepetitionLevel + repeatedCount;
    children = new NestedNode[type.children().size()];
    for (int index = 0; index < children.length; index++) {
      var child = type.children().get(index);
      children[index] =
          new NestedNode(
              child.type(),
              definitionLevel + repeatedCount + (child.nullable() ? 1 : 0),
              repetitionLevel,
              index == 0 ? firstLeaf : children[index - 1].endLeaf);
    }
  }

  boolean isLeaf() {
    return children.length == 0;
  }
}
