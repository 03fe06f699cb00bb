package io.lodestar.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the members of one group have received and committed. Repetitions are allowed, gaps not. */
final class GroupHistory {
  private final Map<Integer, List<ReceivedRecord>> records = new HashMap<>();
  private final Map<Integer, Long> commits = new HashMap<>();

  synchronized void addRecord(ReceivedRecord record) {
    List<ReceivedRecord> partition =
        records.computeIfAbsent(record.partition(), _ -> new ArrayList<>());
    if (record.offset() == partition.size()) {
      partition.add(record);
    }
    assertThat(record.offset()).as("the offset after a gap").isLessThan(partition.size());
    assertThat(record).isEqualTo(partition.get((int) record.offset()));
  }

  /** Notes acknowledged commits. */
  synchronized void addCommits(Map<Integer, Long> offsets) {
    offsets.forEach((partition, offset) -> commits.merge(partition, offset, Math::max));
  }

  synchronized Map<Integer, Long> getCommits() {
    return Map.copyOf(commits);
  }

  synchronized long countCommittedRecords() {
    return commits.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Counts the partitions whose last committed record was written after {@code timeMillis}. */
  synchronized long countPartitionsCommittedAfter(long timeMillis) {
    return commits.entrySet().stream()
        .map(commit -> records.get(commit.getKey()).get(commit.getValue().intValue() - 1))
        .filter(record -> record.timestampMillis() > timeMillis)
        .count();
  }

  synchronized List<ReceivedRecord> listRecords() {
    return records.values().stream().flatMap(List::stream).toList();
  }
}
