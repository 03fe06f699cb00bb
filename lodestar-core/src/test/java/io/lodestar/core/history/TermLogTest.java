package io.lodestar.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog.Term;
import io.lodestar.core.rpc.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TermLogTest {
  private static final TermLog LOG = createLog(new Term(2, 11), new Term(4, 12), new Term(6, 13));

  @Test
  void findsTheTermOfTheChangeBeforeAnOffset() {
    assertThat(listIds(LOG)).containsExactly(0, 0, 11, 11, 12, 12, 13, 13, 13, 13);
    assertThat(LOG.listFrom(6)).containsExactly(new Term(4, 12), new Term(6, 13));
    assertThat(LOG.listFrom(2)).startsWith(new Term(1, TermLog.UNKNOWN), new Term(2, 11));
    assertThat(LOG.listFrom(0)).isEqualTo(LOG.terms());
  }

  @Test
  void historyThatSharesATermKeepsTheEarlierOnes() {
    TermLog history = createLog(new Term(4, 12), new Term(8, 21), new Term(10, 22));

    assertThat(listIds(LOG.replaceByHistory(history, 10, 0)))
        .containsExactly(0, 0, 11, 11, 12, 12, 12, 12, 21, 21);
  }

  @Test
  void historyWithoutASharedTermKeepsOnlyTheComparedChanges() {
    assertThat(listIds(LOG.replaceByHistory(createLog(new Term(8, 21)), 10, 3)))
        .containsExactly(0, 0, 11, 0, 0, 0, 0, 0, 21, 21);
    assertThat(listIds(LOG.replaceByHistory(TermLog.EMPTY, 10, 0))).containsOnly(TermLog.UNKNOWN);
  }

  @Test
  void keepsTheLastTerms() {
    TermLog log = TermLog.EMPTY;
    for (int index = 0; index < 100; index++) {
      log = log.withTerm(new Term(index, 1000 + index));
    }

    assertThat(log.terms()).hasSize(TermLog.MAX_TERM_COUNT).endsWith(new Term(99, 1099));
    assertThat(log.selectPublished(90).terms())
        .hasSize(TermLog.MAX_PUBLISHED_TERM_COUNT)
        .endsWith(new Term(89, 1089));
  }

  @Test
  void survivesBothEncodings() {
    var output = new ByteWriter();
    LOG.write(output);

    assertThat(TermLog.read(new ByteReader(output.toByteArray()))).isEqualTo(LOG);
    assertThat(Json.encode(LOG))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("[[2,11],[4,12],[6,13]]");
    assertThat(Json.decode(Json.encode(LOG), TermLog.class)).isEqualTo(LOG);
  }

  private static TermLog createLog(Term... terms) {
    return new TermLog(List.of(terms));
  }

  /** Returns the ids of the changes at offsets 0 to 9. */
  private static List<Integer> listIds(TermLog log) {
    return LongStream.rangeClosed(1, 10).mapToObj(log::findId).toList();
  }
}
