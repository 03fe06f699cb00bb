package io.lodestar.check.load;

import com.google.common.base.CharMatcher;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.CellValues;
import io.lodestar.testkit.event.FilterTerm;
import io.lodestar.testkit.event.Item;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws projections and filters on any columns, the added ones included. Thread-safe. */
final class SelectionGenerator {
  private static final List<String> OPERATORS = List.of("=", "!=", "<", "<=", ">", ">=");
  private static final int MAX_PROJECTED_COLUMN_COUNT = 5;

  private final Schema schema;
  private final RequestGenerator requests;
  private final List<String> columns = new CopyOnWriteArrayList<>();

  SelectionGenerator(Schema schema, RequestGenerator requests) {
    this.schema = schema;
    this.requests = requests;
    schema.getColumns().forEach(column -> columns.add(column.name()));
  }

  /** Includes a column whose addition was acknowledged. */
  void addColumn(String name) {
    columns.add(name);
  }

  /** Returns columns in random order, among them {@code requiredColumns}, or null for all. */
  @Nullable List<String> drawColumns(List<String> requiredColumns) {
    Random random = ThreadLocalRandom.current();
    if (random.nextInt(3) == 0) {
      return null;
    }
    List<String> selected =
        Stream.concat(
                requiredColumns.stream(),
                Stream.generate(this::drawColumn)
                    .limit(random.nextInt(1, MAX_PROJECTED_COLUMN_COUNT + 1)))
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(selected, random);
    return selected;
  }

  List<FilterTerm> drawFilter() {
    return Stream.generate(this::drawTerm).limit(ThreadLocalRandom.current().nextInt(3)).toList();
  }

  /** Prefers key columns, which a wide table would otherwise rarely select. */
  private String drawColumn() {
    return RequestGenerator.pickElement(
        ThreadLocalRandom.current().nextInt(4) == 0 ? schema.getPrimaryKey() : columns);
  }

  private FilterTerm drawTerm() {
    Random random = ThreadLocalRandom.current();
    String column = drawColumn();
    long writeId = random.nextInt(10_000);
    var sample =
        new Item(requests.drawKey(), writeId, random.nextLong(10), Operation.createNote(writeId));
    Object value = ItemRows.toRow(schema, sample).toMap().get(column);
    if (value == null || random.nextInt(8) == 0) {
      return new FilterTerm(column, random.nextBoolean() ? "IS NULL" : "IS NOT NULL", null);
    }
    // In the C locale, the JVM cannot pass other characters as arguments of a process.
    String literal = CharMatcher.ascii().retainFrom(CellValues.formatValue(value));
    return new FilterTerm(column, RequestGenerator.pickElement(OPERATORS), literal);
  }
}
