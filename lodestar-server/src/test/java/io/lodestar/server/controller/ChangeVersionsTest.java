package io.lodestar.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.rpc.Json;
import org.junit.jupiter.api.Test;

class ChangeVersionsTest {
  @Test
  void refusesLateCallAfterItsSubjectWasEvicted() {
    var versions = new ChangeVersions(1);
    versions.recordChange("orders", 10);
    assertThat(versions.findConflict("stock", 9)).isEmpty();

    for (int index = 0; index < ChangeVersions.MAX_SUBJECT_COUNT; index++) {
      assertThat(versions.findConflict("orders", 9)).isPresent();
      versions.recordChange("table" + index, 11 + index);
    }

    var stored = Json.decode(Json.encode(versions.createSnapshot()), ChangeVersions.Snapshot.class);
    assertThat(stored.versions()).doesNotContainKey("orders");
    assertThat(new ChangeVersions(stored).findConflict("orders", 9)).isPresent();
    assertThat(new ChangeVersions(stored).findConflict("orders", 10)).isEmpty();
  }
}
