package io.lodestar.testkit.transaction;

/**
 * The values of a row, in which null counts as 0. The two tags identify the operation of each
 * change, also of one that only adds, and so takes a shared reservation.
 *
 * @param writerTag the tag of the last operation that set {@code stock}
 * @param tagSum the sum of the tags of the operations that added to it
 */
public record StockRow(long stock, long writerTag, long tagSum) {
  static final StockRow ZERO = new StockRow(0, 0, 0);
}
