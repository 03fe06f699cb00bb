package io.lodestar.server.bucket.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the arithmetic of shared reservations with every order of the pending increments. */
class IncrementOutcomesTest {
  private static final Schema SCHEMA = Schema.parse("id BIGINT, stock DECIMAL(2,1)", "id");
  private static final int MAX_TENTHS = 99;

  /**
   * Adds {@code amount} tenths if the stock relates to {@code bound} tenths by {@code operator}.
   */
  private record Step(Comparison.Operator operator, int bound, int amount) {}

  @Test
  void guardsAreSafeOnlyIfNoOrderFailsOne() {
    var random = new SplittableRandom(1);
    int sharedCount = 0;
    for (int remaining = 20_000; remaining > 0; remaining--) {
      int stock = random.nextInt(90, MAX_TENTHS + 1) * (random.nextBoolean() ? 1 : -1);
      List<List<Step>> parts =
          Stream.generate(() -> drawPart(random, stock)).limit(random.nextInt(2, 4)).toList();
      Multiset<SharedIncrement> increments = LinkedHashMultiset.create();
      parts.forEach(part -> increments.add(toIncrement(part)));

      boolean isSafe = new IncrementOutcomes(createRow(stock), increments).areAllGuardsSafe();

      boolean isExpectedSafe =
          Collections2.permutations(parts).stream().allMatch(order -> canApply(stock, order));
      boolean hasInequality =
          parts.stream()
              .flatMap(List::stream)
              .anyMatch(step -> step.operator() == Comparison.Operator.NOT_EQUAL);
      // A range can contain an excluded value that no sum reaches.
      if (isSafe || !hasInequality) {
        assertThat(isSafe).as("%s on %d", parts, stock).isEqualTo(isExpectedSafe);
      }
      sharedCount += isSafe ? 1 : 0;
    }
    assertThat(sharedCount).isGreaterThan(200);
  }

  @Test
  void incrementsOfNullAreNotShared() {
    SharedIncrement increment = toIncrement(List.of(new Step(Comparison.Operator.IS_NULL, 0, 1)));
    var row = new RowBuilder(SCHEMA).set(0, 1L);

    assertThat(
            new IncrementOutcomes(toReader(row), ImmutableMultiset.of(increment, increment))
                .areAllGuardsSafe())
        .isFalse();
  }

  private static List<Step> drawPart(SplittableRandom random, int stock) {
    return Stream.generate(
            () ->
                new Step(
                    Comparison.Operator.fromCode(random.nextInt(3) == 0 ? 7 : random.nextInt(6)),
                    Math.clamp(stock + random.nextInt(-9, 10), -MAX_TENTHS, MAX_TENTHS),
                    random.nextInt(-3, 4)))
        .limit(random.nextInt(1, 3))
        .toList();
  }

  private static boolean canApply(int stock, List<List<Step>> order) {
    for (Step step : Iterables.concat(order)) {
      if (!step.operator().accepts(stock - step.bound())
          || Math.abs(stock + step.amount()) > MAX_TENTHS) {
        return false;
      }
      stock += step.amount();
    }
    return true;
  }

  private static SharedIncrement toIncrement(List<Step> part) {
    SharedIncrement increment = new SharedIncrement();
    for (Step step : part) {
      BigDecimal bound = step.operator().hasOperand() ? BigDecimal.valueOf(step.bound(), 1) : null;
      var output = new ByteWriter();
      OperationWriter.writeUpdate(
          output,
          new RowBuilder(SCHEMA).set(0, 1L),
          new RowBuilder(SCHEMA).set(1, BigDecimal.valueOf(step.amount(), 1)),
          List.of(Comparison.of(SCHEMA, "stock", step.operator(), bound)));
      var operation = new OperationReader(SCHEMA);
      operation.wrap(output.getArray(), 0, output.getLength());
      assertThat(operation.next() && increment.tryAddOperation(SCHEMA, operation)).isTrue();
    }
    return increment;
  }

  private static RowReader createRow(int stock) {
    return toReader(new RowBuilder(SCHEMA).set(0, 1L).set(1, BigDecimal.valueOf(stock, 1)));
  }

  private static RowReader toReader(RowBuilder row) {
    var key = new ByteWriter();
    var value = new ByteWriter();
    row.writeKey(key);
    row.writeValue(value);
    return new RowReader(SCHEMA).wrap(key.toByteArray(), value.toByteArray());
  }
}
