package io.lodestar.server.bucket.transaction;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.GroupIds;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to commit a transaction. Only the leader of that term can decide to commit it.
 *
 * @param groupId the coordinator's bucket
 */
public record AttemptId(long groupId, int epoch, long term, long counter) {
  private static final Pattern SYNTAX =
      Pattern.compile("(\\d{1,9})/(\\d{1,9})-(\\d{1,9})-(\\d{1,18})-(\\d{1,18})");

  public static AttemptId read(ByteReader input) {
    return new AttemptId(
        GroupIds.of(input.readVarInt(), input.readVarInt()),
        input.readVarInt(),
        input.readVarLong(),
        input.readVarLong());
  }

  /** Parses the result of {@link #toString}. */
  public static AttemptId parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    checkArgument(
        matcher.matches(),
        "transaction id '%s' is invalid; expected one such as 3/0-0-2-517",
        text);
    return new AttemptId(
        GroupIds.of(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2))),
        Integer.parseInt(matcher.group(3)),
        Long.parseLong(matcher.group(4)),
        Long.parseLong(matcher.group(5)));
  }

  public void write(ByteWriter output) {
    output.writeVarInt(GroupIds.getTableId(groupId));
    output.writeVarInt(GroupIds.getBucket(groupId));
    output.writeVarInt(epoch);
    output.writeVarLong(term);
    output.writeVarLong(counter);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AttemptId id
        && counter == id.counter
        && groupId == id.groupId
        && term == id.term
        && epoch == id.epoch;
  }

  /** Each term's counter starts at random, so it suffices. */
  @Override
  public int hashCode() {
    return Long.hashCode(counter);
  }

  @Override
  public String toString() {
    return GroupIds.format(groupId) + "-" + epoch + "-" + term + "-" + counter;
  }
}
