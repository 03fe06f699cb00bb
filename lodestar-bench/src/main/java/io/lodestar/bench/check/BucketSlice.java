package io.lodestar.bench.check;

import java.util.stream.IntStream;

/** Every {@code count}-th bucket of a table, from bucket {@code index}. */
public record BucketSlice(int index, int count) {
  public static final BucketSlice ALL = new BucketSlice(0, 1);

  public boolean contains(int bucket) {
    return count == 1 || bucket % count == index;
  }

  /** Returns part {@code partIndex} of {@code partCount} of this slice. */
  public BucketSlice getPart(int partIndex, int partCount) {
    return new BucketSlice(index + partIndex * count, partCount * count);
  }

  public int[] listBuckets(int bucketCount) {
    return IntStream.iterate(index, bucket -> bucket < bucketCount, bucket -> bucket + count)
        .toArray();
  }
}
