package io.lodestar.kafka.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.TermLog.Term;
import io.lodestar.kafka.table.ObservedTerms.Range;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ObservedTermsTest {
  private static final UUID TABLE_UUID = new UUID(1, 2);

  private final ObservedTerms terms = new ObservedTerms();

  @Test
  void logThatKeptAllTermsIsCommonUpToTheLastObservedOffset() {
    recordRange(terms, 7, 1, 50);
    recordRange(terms, 8, 51, 90);

    assertThat(findCommonEndOffset(120, new Term(0, 7), new Term(50, 8))).isEqualTo(90);
  }

  @Test
  void truncatedTermIsCommonUpToItsEnd() {
    recordRange(terms, 7, 1, 90);

    assertThat(findCommonEndOffset(63, new Term(0, 7))).isEqualTo(63);
    assertThat(findCommonEndOffset(120, new Term(0, 7), new Term(63, 9))).isEqualTo(63);
  }

  @Test
  void uncommittedTailOfAnEarlierTermIsNotCommon() {
    recordRange(terms, 7, 1, 50);
    recordRange(terms, 8, 51, 90);

    assertThat(findCommonEndOffset(120, new Term(0, 7))).isEqualTo(50);
  }

  @Test
  void twoLogsOfOneEpochAreCommonOnlyBelowTheLostOne() {
    recordRange(terms, 7, 1, 90);
    recordRange(terms, 8, 61, 80);

    assertThat(findCommonEndOffset(120, new Term(0, 7))).isEqualTo(60);
  }

  @Test
  void termThatTheLeaderHasForgottenProvesNothing() {
    recordRange(terms, 7, 1, 50);
    assertThat(findCommonEndOffset(120, new Term(50, 8))).isZero();

    recordRange(terms, 8, 51, 90);
    assertThat(findCommonEndOffset(120, new Term(50, 8))).isEqualTo(90);
  }

  @Test
  void peersMergeRangesAndThenExchangeNothing() {
    var peer = new ObservedTerms();
    recordRange(terms, 7, 1, 50);
    recordRange(peer, 7, 40, 70);
    copyChanges(terms, 0, peer);
    long peerVersion = copyChanges(peer, 0, terms);
    copyChanges(terms, 0, peer);

    assertThat(terms.listRanges(TABLE_UUID, 0, 0)).containsExactly(new Range(0, 7, 1, 70));
    assertThat(terms.listRanges(TABLE_UUID, 0, 1)).isEmpty();
    var output = new ByteWriter();
    assertThat(peer.writeChanges(peerVersion, output)).isEqualTo(peerVersion);
    assertThat(output.getLength()).isZero();
  }

  @Test
  void bucketKeepsItsLastTerms() {
    for (int term = 10; term < 30; term++) {
      recordRange(terms, term, term, term);
    }

    assertThat(terms.listRanges(TABLE_UUID, 0, 0))
        .extracting(Range::term)
        .containsExactly(22, 23, 24, 25, 26, 27, 28, 29);
  }

  @Test
  void replayInNewEpochEvictsNoTermOfTheOldOne() {
    recordRange(terms, 7, 100, 200);
    for (int term = 10; term < 30; term++) {
      terms.recordTerm(TABLE_UUID, 0, 1, term, term);
    }

    assertThat(terms.listRanges(TABLE_UUID, 0, 0)).containsExactly(new Range(0, 7, 100, 200));
  }

  private static void recordRange(ObservedTerms target, int term, long first, long last) {
    target.recordTerm(TABLE_UUID, 0, 0, first, term);
    target.recordTerm(TABLE_UUID, 0, 0, last, term);
  }

  private static long copyChanges(ObservedTerms source, long knownVersion, ObservedTerms target) {
    var output = new ByteWriter();
    long version = source.writeChanges(knownVersion, output);
    target.mergeChanges(new ByteReader(output.toByteArray()));
    return version;
  }

  private long findCommonEndOffset(long endOffset, Term... currentTerms) {
    var log = new TermLog(List.of(currentTerms));
    return TermComparison.findCommonEndOffset(
        terms.listRanges(TABLE_UUID, 0, 0),
        endOffset,
        offset -> offset > endOffset ? TermLog.UNKNOWN : log.findId(offset));
  }
}
