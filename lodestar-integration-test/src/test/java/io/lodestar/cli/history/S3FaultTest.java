package io.lodestar.cli.history;

import static io.lodestar.cli.history.MockS3Server.NO_FAULT;
import static io.lodestar.cli.history.MockS3Server.SLOW_DOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.RequestCount;
import io.lodestar.history.blob.RequestCount.Outcome;
import io.lodestar.history.maintenance.DamagedObjects;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A node's store on an S3 service that throttles, fails, denies access or keeps versions. */
class S3FaultTest {
  @AutoClose private final MockS3Server s3 = new MockS3Server();
  @AutoClose private final BlobStore blobs = BlobStore.open(MockS3Server.LOCATION, s3.getOptions());

  @Test
  void everyOperationSucceedsIfMostRequestsAreThrottled() {
    var requestCount = new AtomicInteger();
    s3.setFaultInjector(_ -> requestCount.incrementAndGet() % 6 == 0 ? NO_FAULT : SLOW_DOWN);

    blobs.write("d/a", new byte[] {1, 2});
    assertThat(blobs.read("d/a")).containsExactly(1, 2);
    assertThat(blobs.list("d")).containsExactly("d/a");
    blobs.delete(List.of("d/a"));
    assertThat(blobs.exists("d/a")).isFalse();

    assertThat(blobs.listRequestCounts())
        .hasSize(10)
        .allMatch(series -> series.count() == (series.outcome() == Outcome.OK ? 1 : 5))
        .contains(new RequestCount("HeadObject", Outcome.THROTTLED, 5));
  }

  @Test
  void failedRequestIsSentThreeTimesInAll() {
    s3.setFaultInjector(_ -> 500);

    assertThatThrownBy(() -> blobs.read("a")).hasMessageContainingAll("test/a", "500");
    assertThat(s3.countRequests(_ -> true)).isEqualTo(3);
    assertThat(blobs.listRequestCounts())
        .containsExactly(new RequestCount("GetObject", Outcome.ERROR, 3));
  }

  @Test
  void deniedAccessIsNoMissingObject() {
    blobs.write("a", new byte[1]);
    s3.setFaultInjector(_ -> 403);
    List<ThrowingCallable> operations =
        List.of(
            () -> blobs.exists("a"),
            () -> blobs.hasObject("a", 1),
            () -> blobs.read("a"),
            () -> blobs.openSource("a").readFully(0, new byte[1], 0, 1),
            () -> blobs.write("a", new byte[1]),
            () -> blobs.list("d").forEach(_ -> {}),
            () -> blobs.delete(List.of("a")));

    for (ThrowingCallable operation : operations) {
      assertThatThrownBy(operation)
          .hasMessageContainingAll("the blob store denied access", "403")
          .matches(failure -> !DamagedObjects.isDamage(failure));
    }
    assertThat(s3.countRequests(outcome -> outcome.status() == 403)).isEqualTo(operations.size());
  }

  @Test
  void missingObjectIsDamage() {
    assertThatThrownBy(() -> blobs.read("a")).matches(DamagedObjects::isDamage);
    assertThatThrownBy(() -> blobs.readRange("a", 0, new byte[1], 0, 1))
        .matches(DamagedObjects::isDamage);
  }

  @Test
  void deletionOfDirectoryRemovesSeveralPagesOfVersions() {
    s3.enableVersioning();
    for (int index = 0; index < 1100; index++) {
      blobs.write("t/" + index, new byte[0]);
    }
    blobs.write("t2/a", new byte[0]);
    blobs.delete(List.of("t/0", "t2/a"));

    blobs.deleteDirectory("t");

    assertThat(blobs.list("t")).isEmpty();
    assertThat(s3.listVersionKeys()).containsOnly("test/t2/a");
  }

  /** Without its delete marker, a locked version would be the current one again. */
  @Test
  void lockedVersionKeepsItsDeleteMarker() {
    s3.enableVersioning();
    blobs.write("t/a", new byte[0]);
    var refusalCount = new AtomicInteger();
    s3.setFaultInjector(
        request ->
            request.operation().equals("DELETE_VERSION") && refusalCount.getAndIncrement() == 0
                ? 403
                : NO_FAULT);

    blobs.deleteDirectory("t");

    assertThat(s3.listVersionKeys()).containsExactly("test/t/a", "test/t/a");
  }
}
