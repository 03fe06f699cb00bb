package io.lodestar.cli.history;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.S3Options;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.parquet.HttpFileOpener;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose history is in an S3 service, which clients read through presigned URLs. */
class S3HistoryIT {
  @TempDir Path directory;

  @AutoClose private final TestS3Server server = new TestS3Server();

  @Test
  void coldReadsSurviveFailedAndUnansweredRequests() throws IOException {
    S3Options s3 = server.getOptions();
    ClusterSpec spec =
        ProcessCluster.createTestSpec(3)
            .withSettings(ModelTable.FAST_HISTORY)
            .withSetting("history.plan-lifetime", "3s")
            .withSettings(server.getSettings("s3://history/cluster"))
            .withJvmOptions(List.of("-Daws.disableEc2Metadata=true"));
    try (ProcessCluster cluster = ProcessCluster.start(directory, spec);
        ModelTable model = ModelTable.create(cluster, "stock", Map.of());
        BlobStore blobs = BlobStore.open("s3://history/cluster", s3);
        var silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      for (int round = 0; round < 3; round++) {
        model.writeRandomRows(1000);
        model.awaitColdOnly();
      }
      model.verifyViews();
      var inspector = new BlobInspector(blobs, model.getTable().getInfo());
      inspector.awaitMaintenance();
      List<String> damagedNames = inspector.damageNewestBases();
      model.verifyScan(model.getEndOffsets());
      inspector.awaitReplacement(damagedNames);

      var opener = new HttpFileOpener(Duration.ofMillis(500));
      var openCount = new AtomicInteger();
      String silentUrl = "http://127.0.0.1:" + silentServer.getLocalPort() + "/file";
      getContext(model.getClient())
          .setFileOpener(
              (location, length) ->
                  switch (openCount.incrementAndGet()) {
                    case 1 -> opener.open(silentUrl, length);
                    case 3 -> opener.open(s3.endpoint() + "/history/unsigned", length);
                    default -> opener.open(location, length);
                  });
      model.verifyViews();
      openCount.set(0);
      model.verifyScan(model.getEndOffsets());
      assertThat(openCount).hasValueGreaterThan(3);
    }
  }
}
