package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The members of a group. It takes effect on a replica as soon as its entry is in that log.
 *
 * @param index the index of the entry that holds it; 0 for the configuration of a new group
 * @param term the term of that entry
 * @param placementVersion the version of the newest {@link Placement} that a leader has acted on
 * @param epoch grows whenever lost voters are removed by force, and on request. Entries that were
 *     committed in an earlier epoch may be missing from the log.
 * @param provenEpochCount how many epochs directly before {@code epoch} have lost no committed
 *     entry. An election proves that, and this field keeps the proof for later leaders.
 */
public record Configuration(
    long index,
    long term,
    List<Integer> voters,
    List<Integer> learners,
    long placementVersion,
    int epoch,
    int provenEpochCount) {
  /** The configuration of a replica that has not received one yet. */
  public static final Configuration UNKNOWN =
      new Configuration(0, 0, List.of(), List.of(), 0, 0, 0);

  public Configuration {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
    checkArgument(
        Stream.concat(voters.stream(), learners.stream()).distinct().count()
            == voters.size() + learners.size(),
        "a node occurs twice in voters=%s and learners=%s",
        voters,
        learners);
    checkArgument(
        provenEpochCount >= 0 && provenEpochCount <= epoch,
        "provenEpochCount=%s is not between 0 and epoch=%s",
        provenEpochCount,
        epoch);
  }

  public boolean isMember(int nodeId) {
    return voters.contains(nodeId) || learners.contains(nodeId);
  }

  /** Returns the voters followed by the learners. */
  public List<Integer> listMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** Returns true if the members are exactly the voters of {@code placement}. */
  public boolean matches(Placement placement) {
    return learners.isEmpty()
        && voters.size() == placement.voters().size()
        && voters.containsAll(placement.voters());
  }

  public void writeTo(ByteWriter out) {
    out.writeVarLong(index);
    out.writeVarLong(term);
    writeNodeIds(out, voters);
    writeNodeIds(out, learners);
    out.writeVarLong(placementVersion);
    out.writeVarLong((long) provenEpochCount << Integer.SIZE | epoch);
  }

  public static Configuration readFrom(ByteReader in) {
    long index = in.readVarLong();
    long term = in.readVarLong();
    List<Integer> voters = readNodeIds(in);
    List<Integer> learners = readNodeIds(in);
    long placementVersion = in.readVarLong();
    long epochs = in.readVarLong();
    try {
      return new Configuration(
          index,
          term,
          voters,
          learners,
          placementVersion,
          (int) epochs,
          (int) (epochs >> Integer.SIZE));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid configuration: " + e.getMessage(), e);
    }
  }

  static void writeNodeIds(ByteWriter out, List<Integer> nodeIds) {
    out.writeVarInt(nodeIds.size());
    nodeIds.forEach(out::writeVarInt);
  }

  static List<Integer> readNodeIds(ByteReader in) {
    List<Integer> nodeIds = new ArrayList<>();
    for (int remaining = in.readCount(); remaining > 0; remaining--) {
      nodeIds.add(in.readVarInt());
    }
    return nodeIds;
  }
}
