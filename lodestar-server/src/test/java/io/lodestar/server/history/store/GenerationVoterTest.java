package io.lodestar.server.history.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.StoreGeneration;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The votes of a node whose blob location is an empty mount point. */
class GenerationVoterTest {
  private static final GenerationVoter.Vote AGAINST =
      new GenerationVoter.Vote(/* hasSuccessor= */ false);

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private BlobStore blobs;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    blobs = BlobStore.openDirectory(directory).requireIdentity(new UUID(1, 1));
  }

  @Test
  void nodeWithLocationOfLeaderAbstains() {
    assertThat(requestVote(blobs.getLocation(""), Runnable::run)).isCompletedExceptionally();
  }

  @Test
  void nodeWithOtherLocationVotesAgainstLeader() {
    assertThat(requestVote("/old/", Runnable::run)).isCompletedWithValue(AGAINST);
  }

  @Test
  void nodeWithOtherLocationVotesAgainstLeaderWhileItsStoreHangs() {
    assertThat(requestVote("/old/", _ -> {})).isCompletedWithValue(AGAINST);
  }

  private CompletableFuture<GenerationVoter.Vote> requestVote(
      String leaderLocation, Executor executor) {
    CompletableFuture<GenerationVoter.Vote> vote =
        new GenerationVoter(loop, executor, blobs)
            .castVote(
                new GenerationVoter.VoteRequest(
                    new StoreGeneration(1, 1), new StoreGeneration(2, 2), leaderLocation));
    loop.runFor(Duration.ofMillis(1500));
    return vote;
  }
}
