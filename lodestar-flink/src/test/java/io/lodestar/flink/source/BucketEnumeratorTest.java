package io.lodestar.flink.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.junit.jupiter.api.Test;

class BucketEnumeratorTest {
  @Test
  void declinesCheckpointUntilReaderHasItsSplits() {
    @SuppressWarnings("unchecked")
    SplitEnumeratorContext<BucketSplit> context =
        Reflection.newProxy(
            SplitEnumeratorContext.class,
            (proxy, method, arguments) -> method.getName().equals("currentParallelism") ? 1 : null);
    List<BucketSplit> splits = List.of(new BucketSplit(UUID.randomUUID(), 0, 0, 0, 0, 0, 0));
    var enumerator =
        new BucketEnumerator(
            context,
            List::of,
            new EnumeratorState(true, splits, ""),
            Optional::empty,
            () -> StateColumns.NONE);
    assertThat(enumerator.snapshotState(1).unassignedSplits()).isEqualTo(splits);

    enumerator.addReader(0);
    assertThatThrownBy(() -> enumerator.snapshotState(2)).hasMessageContaining("subtasks [0]");

    enumerator.handleSourceEvent(0, new BucketEnumerator.SplitsReceived());
    assertThat(enumerator.snapshotState(3).unassignedSplits()).isEmpty();
  }
}
