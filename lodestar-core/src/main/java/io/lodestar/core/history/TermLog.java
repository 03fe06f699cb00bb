package io.lodestar.core.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The last leader terms that wrote a bucket's changes, oldest first. Each has a random id and one
 * writer, so two logs in which a change has the same id are equal up to that change. Raft's term
 * numbers would not do, because copies of the same disks count through the same ones.
 */
public record TermLog(@JsonValue List<Term> terms) {
  public static final TermLog EMPTY = new TermLog(List.of());

  /** The id of changes that precede the listed terms, or that a release before 0.4.0 wrote. */
  public static final int UNKNOWN = 0;

  /** Stands for the unknown id of changes that were seen in history, which no epoch replaces. */
  public static final int PUBLISHED = 1;

  /** The terms that a bucket keeps. */
  public static final int MAX_TERM_COUNT = 64;

  /** The terms that history keeps of each bucket. Every commit writes all of them. */
  public static final int MAX_PUBLISHED_TERM_COUNT = 4;

  /** A term, which wrote the changes from {@code startOffset} to the next term's. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Term(long startOffset, int id) {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public TermLog {
    terms = List.copyOf(terms);
  }

  public static int drawId(RandomGenerator random) {
    return random.nextInt(PUBLISHED + 1, Integer.MAX_VALUE);
  }

  /** Returns whether {@code id} is that of a term, and neither of the two placeholders. */
  public static boolean isKnown(int id) {
    return id > PUBLISHED;
  }

  /** Returns the id of the change before {@code offset}, which must not exceed the log's end. */
  public int findId(long offset) {
    int count = countTermsBefore(offset);
    return count == 0 ? UNKNOWN : terms.get(count - 1).id();
  }

  /** Returns this log continued with {@code term}, which replaces the terms from its start on. */
  public TermLog withTerm(Term term) {
    List<Term> result = new ArrayList<>(terms.subList(0, countTermsBefore(term.startOffset())));
    result.add(term);
    return new TermLog(result).selectLast(MAX_TERM_COUNT);
  }

  /** Returns the terms of the changes from the one before {@code offset} on, without a gap. */
  public List<Term> listFrom(long offset) {
    int count = countTermsBefore(offset);
    return count > 0 || offset == 0
        ? terms.subList(Math.max(0, count - 1), terms.size())
        : Stream.concat(Stream.of(new Term(offset - 1, UNKNOWN)), terms.stream()).toList();
  }

  /** Returns what history keeps once the changes below {@code endOffset} are published. */
  public TermLog selectPublished(long endOffset) {
    return selectBefore(endOffset).selectLast(MAX_PUBLISHED_TERM_COUNT);
  }

  /**
   * Returns the terms of a bucket that discards this log, and continues where history ends.
   *
   * @param equalEndOffset the end of the changes that this log is known to share with history
   */
  public TermLog replaceByHistory(TermLog history, long historyEndOffset, long equalEndOffset) {
    List<Term> published = history.selectBefore(historyEndOffset).terms;
    TermLog result = this;
    // Two logs with the same term also have the same earlier terms.
    if (published.isEmpty()
        || !isKnown(published.get(0).id())
        || !terms.contains(published.get(0))) {
      result = withTerm(new Term(equalEndOffset, UNKNOWN));
    }
    for (Term term : published) {
      result = result.withTerm(term);
    }
    return result;
  }

  public void write(ByteWriter output) {
    output.writeVarInt(terms.size());
    for (Term term : terms) {
      output.writeVarLong(term.startOffset());
      output.writeInt(term.id());
    }
  }

  public static TermLog read(ByteReader input) {
    return new TermLog(
        Stream.generate(() -> new Term(input.readVarLong(), input.readInt()))
            .limit(input.readCount())
            .toList());
  }

  private TermLog selectBefore(long offset) {
    return new TermLog(terms.subList(0, countTermsBefore(offset)));
  }

  private TermLog selectLast(int count) {
    return new TermLog(terms.subList(Math.max(0, terms.size() - count), terms.size()));
  }

  private int countTermsBefore(long offset) {
    int count = terms.size();
    while (count > 0 && terms.get(count - 1).startOffset() >= offset) {
      count--;
    }
    return count;
  }
}
