package io.lodestar.server.history.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.maintenance.CollectionTask;
import io.lodestar.history.maintenance.PurgeTask;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
  @Test
  void routineTasksTakeTurnsWithOthers() {
    var uuid = new UUID(1, 1);
    var queue = new TaskQueue<String>();
    for (int index = 0; index < 4; index++) {
      queue.add(new CollectionTask(uuid, "head", 1, List.of()), "collect " + index);
    }
    for (int index = 0; index < 2; index++) {
      queue.add(new PurgeTask("table", uuid, /* keepsFiles= */ false), "purge " + index);
    }

    assertThat(Stream.generate(queue::remove).limit(6))
        .containsExactly("purge 0", "collect 0", "purge 1", "collect 1", "collect 2", "collect 3");
    assertThat(queue.isEmpty()).isTrue();
  }
}
