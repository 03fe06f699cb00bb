package io.lodestar.modeltest.read;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static io.lodestar.modeltest.harness.ResultAssertions.assertSameChanges;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.harness.ClientRole;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.TableModel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Java streams with random starts, ends, buckets and columns, some resumed midway. */
public final class StreamChecks {
  private record Start(StreamStart option, Map<Integer, Long> expectedOffsets) {}

  private StreamChecks() {}

  public static void checkJava(RandomTable table, Random random) {
    // Only the first stream opens on an outdated schema, so each mode must get to be first.
    List<StreamReadMode> modes = Arrays.asList(StreamReadMode.values());
    Collections.shuffle(modes, random);
    modes.forEach(mode -> checkRandomStream(table, random, mode));
  }

  private static void checkRandomStream(RandomTable table, Random random, StreamReadMode mode) {
    TableModel model = table.model();
    List<ModelColumn> columns =
        drawChance(random, 0.05)
            ? List.of()
            : QueryGenerator.drawProjection(random, table.getColumns());
    Start start =
        drawChance(random, 0.15) ? commitRandomReader(table, random) : drawStart(table, random);
    Map<Integer, Long> startOffsets =
        QueryGenerator.drawBucketSubset(random, start.expectedOffsets());
    boolean endsAtCurrent = random.nextBoolean();
    Map<Integer, Long> endOffsets =
        endsAtCurrent
            ? Maps.filterKeys(model.getEndOffsets(), startOffsets::containsKey)
            : QueryGenerator.drawOffsets(random, startOffsets, model.getEndOffsets());
    StreamOptions options =
        StreamOptions.DEFAULT
            .withStart(start.option())
            .withEnd(endsAtCurrent ? StreamEnd.CURRENT : new StreamEnd.AtOffsets(endOffsets))
            .withBuckets(
                startOffsets.size() == model.getSchema().bucketCount()
                    ? null
                    : List.copyOf(startOffsets.keySet()))
            .withColumns(columns.equals(table.getColumns()) ? null : ModelColumn.getNames(columns))
            .withPreferHistory(random.nextBoolean());

    List<ModelChange> expected =
        ModelChange.projectAll(model.listChanges(startOffsets, endOffsets), columns);
    List<ModelChange> actual = new ArrayList<>();
    StreamStart position = options.start();
    // The second stream resumes where the first stopped, which may be the end.
    for (int maxChangeCount : List.of(random.nextInt(2 * expected.size() + 2), Integer.MAX_VALUE)) {
      try (ChangeStream stream =
          table.getHandle(ClientRole.STREAM).openStream(options.withStart(position))) {
        while (actual.size() < maxChangeCount && !stream.isFinished()) {
          mode.readNext(stream, columns, actual);
        }
        position = new StreamStart.AtOffsets(TablePosition.parse(stream.getPositions().toString()));
      }
    }
    assertSameChanges(mode + " of " + options, expected, actual);
  }

  private static Start drawStart(RandomTable table, Random random) {
    TableModel model = table.model();
    Instant time = QueryGenerator.drawTime(random, model);
    Map<Integer, Long> offsets =
        QueryGenerator.drawOffsets(random, model.getEarliestOffsets(), model.getEndOffsets());
    return drawChance(random, 0.05)
        ? new Start(StreamStart.LATEST, model.getEndOffsets())
        : pickOne(
            random,
            List.of(
                new Start(StreamStart.EARLIEST, model.getEarliestOffsets()),
                new Start(new StreamStart.AtTime(time), model.findOffsetsAt(time)),
                new Start(new StreamStart.AtOffsets(table.toStart(offsets)), offsets)));
  }

  /**
   * Commits offsets for some buckets, or rewinds to them. The others start at a random fallback.
   */
  private static Start commitRandomReader(RandomTable table, Random random) {
    TableModel model = table.model();
    String readerName = "reader" + random.nextInt(Integer.MAX_VALUE);
    Map<Integer, Long> committed = QueryGenerator.drawPosition(random, model);
    table
        .getHandle(ClientRole.ADMIN)
        .getReaders()
        .commitOffsets(readerName, table.toStart(committed));
    if (random.nextBoolean()) {
      NamedReaders readers = table.getHandle(ClientRole.ADMIN).getReaders();
      TablePosition stale = readers.findOffsets(readerName);
      readers.commitOffsets(
          readerName,
          table.toStart(Maps.filterKeys(model.getEndOffsets(), committed::containsKey)));
      readers.resetOffsets(readerName, stale);
      assertThatThrownBy(() -> readers.commitOffsets(readerName, stale))
          .hasMessageContaining("the request is from generation 0");
    }
    Start fallback = drawStart(table, random);
    Map<Integer, Long> offsets = new TreeMap<>(fallback.expectedOffsets());
    offsets.putAll(committed);
    return new Start(new StreamStart.Committed(readerName, fallback.option()), offsets);
  }
}
