package io.lodestar.server.history.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RestoreStateTest {
  @Test
  void pinOutlastsTheCreationOfTableThatBorrowsNothing() {
    var sourceUuid = new UUID(0, 1);
    var restoredUuid = new UUID(0, 2);
    var restore =
        new PendingRestore(
            new UUID(0, 3),
            "copy",
            restoredUuid,
            3,
            1,
            null,
            new PendingRestore.Progress(3, "head", /* linked= */ true, /* borrowsFiles= */ false));
    var state = new RestoreState();
    state.installSnapshot(
        new RestoreState.Snapshot(
            ImmutableSortedMap.of(restoredUuid, restore),
            ImmutableSortedMap.of(),
            null,
            null,
            null,
            null));
    state.pinSource(restoredUuid, new RestoreState.Pin(sourceUuid, "source head", null));

    state.recordCreation(restoredUuid);
    assertThat(state.isPinned(sourceUuid)).isTrue();
    state.releasePins(restoredUuid);
    assertThat(state.isPinned(sourceUuid)).isFalse();
  }
}
