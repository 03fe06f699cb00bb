package io.lodestar.modeltest.generator;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static io.lodestar.modeltest.generator.RandomChoices.pickSome;

import io.lodestar.modeltest.model.FilterTerm;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.Relation;
import io.lodestar.modeltest.model.Selection;
import io.lodestar.modeltest.model.TableModel;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Draws projections, filters and positions. */
public final class QueryGenerator {
  /** Keeps a filter within the limits of a URL and of a process argument. */
  private static final int MAX_OPERAND_LENGTH = 400;

  private QueryGenerator() {}

  /** Returns all {@code columns} in their order, or some in any order. */
  public static List<ModelColumn> drawProjection(Random random, List<ModelColumn> columns) {
    return drawChance(random, 0.3) ? columns : pickSome(random, columns);
  }

  public static Selection drawSelection(Random random, Relation relation) {
    return new Selection(
        drawProjection(random, relation.columns()),
        random.nextBoolean() ? List.of() : drawFilter(random, relation));
  }

  /** Like {@link #drawSelection}, but often with equalities that select one row's bucket key. */
  public static Selection drawKeySelection(
      Random random, Relation relation, List<ModelColumn> bucketKey) {
    Selection selection = drawSelection(random, relation);
    if (relation.rows().isEmpty() || !drawChance(random, 0.3)) {
      return selection;
    }
    Map<String, Object> row = pickOne(random, relation.rows());
    Stream<FilterTerm> equalities =
        bucketKey.stream()
            .map(
                column -> new FilterTerm(column, FilterTerm.Operator.EQUAL, row.get(column.name())))
            .filter(term -> term.operand().toString().length() <= MAX_OPERAND_LENGTH);
    return new Selection(
        selection.columns(), Stream.concat(selection.filter().stream(), equalities).toList());
  }

  /** Returns a time at, or one microsecond beside, that of a change. It has passed. */
  public static Instant drawTime(Random random, TableModel model) {
    return pickOne(random, model.listRetainedChanges())
        .timestamp()
        .plus(random.nextInt(-1, 2), ChronoUnit.MICROS);
  }

  /** Returns an offset within the inclusive bounds, often at one, for each bucket of the first. */
  public static Map<Integer, Long> drawOffsets(
      Random random, Map<Integer, Long> minOffsets, Map<Integer, Long> maxOffsets) {
    Map<Integer, Long> offsets = new TreeMap<>(minOffsets);
    offsets.replaceAll(
        (bucket, min) ->
            drawChance(random, 0.25)
                ? pickOne(random, List.of(min, maxOffsets.get(bucket)))
                : random.nextLong(min, maxOffsets.get(bucket) + 1));
    return offsets;
  }

  /** Returns the entries of all buckets, or of some. */
  public static Map<Integer, Long> drawBucketSubset(Random random, Map<Integer, Long> offsets) {
    Map<Integer, Long> subset = new TreeMap<>(offsets);
    if (random.nextBoolean()) {
      subset.keySet().retainAll(pickSome(random, List.copyOf(subset.keySet())));
    }
    return subset;
  }

  /** Returns any valid offset for each of some buckets. */
  public static Map<Integer, Long> drawPosition(Random random, TableModel model) {
    return drawBucketSubset(
        random, drawOffsets(random, model.getEarliestOffsets(), model.getEndOffsets()));
  }

  /**
   * Returns any scalar column but the bitmap, whose length is unspecified. The first three are
   * preferred, because in history files they have statistics.
   */
  public static ModelColumn drawComparableColumn(Random random, Relation relation) {
    return pickOne(
        random,
        relation.columns().stream()
            .filter(column -> !column.equals(Relation.CHANGED) && !column.kind().isNested())
            .limit(drawChance(random, 0.3) ? 3 : Long.MAX_VALUE)
            .toList());
  }

  /** Returns one to three terms, most of whose operands occur in {@code relation}. */
  static List<FilterTerm> drawFilter(Random random, Relation relation) {
    return Stream.generate(() -> drawTerm(random, relation))
        .limit(pickOne(random, List.of(1, 1, 1, 2, 3)))
        .toList();
  }

  /**
   * Moves some integer and decimal operands between, or beyond, the values of their column's type.
   * Lodestar's own filters compare them exactly, but a SQL engine would cast them.
   */
  public static List<FilterTerm> perturbOperands(Random random, List<FilterTerm> terms) {
    return terms.stream()
        .map(
            term ->
                term.operand() instanceof Number number
                        && !term.column().kind().isFloatingPoint()
                        && drawChance(random, 0.3)
                    ? new FilterTerm(
                        term.column(),
                        term.operator(),
                        new BigDecimal(number.toString())
                            .add(
                                BigDecimal.valueOf(
                                    random.nextBoolean() ? 1 : -1,
                                    pickOne(random, List.of(term.column().scale() + 1, 45, -40)))))
                    : term)
        .toList();
  }

  private static FilterTerm drawTerm(Random random, Relation relation) {
    List<ModelColumn> nestedColumns =
        relation.columns().stream().filter(column -> column.kind().isNested()).toList();
    if (!nestedColumns.isEmpty() && drawChance(random, 0.15)) {
      return new FilterTerm(
          pickOne(random, nestedColumns),
          random.nextBoolean() ? FilterTerm.Operator.IS_NULL : FilterTerm.Operator.IS_NOT_NULL,
          null);
    }
    ModelColumn column = drawComparableColumn(random, relation);
    FilterTerm.Operator operator = pickOne(random, List.of(FilterTerm.Operator.values()));
    if (operator == FilterTerm.Operator.IS_NULL || operator == FilterTerm.Operator.IS_NOT_NULL) {
      return new FilterTerm(column, operator, null);
    }
    Object stored =
        relation.rows().isEmpty() ? null : pickOne(random, relation.rows()).get(column.name());
    boolean usesStored =
        stored != null
            && stored.toString().length() <= MAX_OPERAND_LENGTH
            && drawChance(random, 0.75);
    return new FilterTerm(
        column, operator, usesStored ? stored : ValueGenerator.drawValue(random, column));
  }
}
