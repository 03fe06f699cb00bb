package io.lodestar.storage.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads a real file from a real event loop. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class AsyncReaderTest {
  /** {@code data} is empty if the read was refused. */
  private record Read(int position, int length, CompletableFuture<Optional<byte[]>> data) {}

  private static final int MAX_READ_COUNT = 72;

  private final RandomGenerator random = new SplittableRandom(1);
  private final byte[] content = new byte[1_000_001];
  private final NettyEnvironment environment = NettyEnvironment.forClient(TransportConfig.DEFAULT);
  private final EventLoop loop = environment.newEventLoop("test");
  @TempDir private Path directory;
  private DiskFile file;
  private AsyncReader reader;

  @BeforeEach
  void openFile() throws IOException {
    assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(directory).type()));
    reader = requireNonNull(AsyncReader.tryOpen(loop, MAX_READ_COUNT, () -> {}));
    random.nextBytes(content);
    file = new LocalDisk().withDirectIo().createFile(directory.resolve("file"));
    file.write(0, content, 0, content.length);
    file.sync();
  }

  @AfterEach
  void closeAll() {
    if (file != null) {
      CompletableFuture.runAsync(reader::close, loop).join();
      closeFile();
    }
    environment.close();
  }

  @Test
  void readsUnalignedRangesAndReusesSlots() {
    for (int round = 0; round < 20; round++) {
      runOnLoop(this::submitRandomReads).forEach(this::checkData);
    }
    assertThat(runOnLoop(reader::getPendingCount)).isZero();
  }

  @Test
  void readJoinsPendingOneThatCoversIt() {
    runOnLoop(
            () -> {
              List<Read> reads =
                  List.of(addRead(4096, 4096), addRead(4096, 4096), addRead(4096, 9));
              assertThat(reader.getPendingCount()).isEqualTo(1);
              Read longerRead = submitRead(4096, 8192);
              assertThat(reader.getPendingCount()).isEqualTo(2);
              return List.of(reads.get(0), reads.get(1), reads.get(2), longerRead);
            })
        .forEach(this::checkData);
  }

  @Test
  void ageOfReadsGrowsUntilTheyComplete() {
    for (int round = 0; round < 2; round++) {
      runOnLoop(
              () -> {
                List<Read> submitted = submitRandomReads();
                assertThat(reader.advanceClock(5)).isEqualTo(5);
                assertThat(reader.advanceClock(5)).isEqualTo(10);
                return submitted;
              })
          .forEach(this::checkData);
      assertThat(runOnLoop(() -> reader.advanceClock(5))).isZero();
    }
  }

  @Test
  void completesReadsOfFileThatIsClosedAfterSubmission() {
    List<Read> reads =
        runOnLoop(
            () -> {
              List<Read> submitted = submitRandomReads();
              closeFile();
              return submitted;
            });

    reads.forEach(this::checkData);
    assertThat(runOnLoop(() -> submitRead(0, 1)).data().join()).isEmpty();
  }

  @Test
  void refusesShortAndOversizedReads() {
    checkData(runOnLoop(() -> submitRead(content.length - 1, 1)));
    assertThat(runOnLoop(() -> submitRead(content.length - 1, 2)).data().join()).isEmpty();
    assertThat(runOnLoop(() -> submitRead(1, AioContext.BUFFER_LENGTH)).data().join()).isEmpty();
  }

  @Test
  void refusesReadWhileAllSlotsAreUsed() {
    Read excessRead =
        runOnLoop(
            () -> {
              assertThat(submitRandomReads()).hasSize(reader.getPendingCount());
              return submitRead(0, 1);
            });

    assertThat(excessRead.data().join()).isEmpty();
  }

  @Test
  void completesNoReadAfterClose() {
    List<Read> reads =
        runOnLoop(
            () -> {
              List<Read> submitted = submitRandomReads();
              reader.close();
              return submitted;
            });

    assertThat(runOnLoop(() -> submitRead(0, 1)).data().join()).isEmpty();
    assertThat(reads).noneMatch(read -> read.data().isDone());
  }

  private <T> T runOnLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }

  private List<Read> submitRandomReads() {
    List<Read> reads = new ArrayList<>();
    while (reads.size() < MAX_READ_COUNT) {
      int length = 1 + random.nextInt(20_000);
      reads.add(addRead(random.nextInt(content.length - length), length));
    }
    reader.submitReads();
    return reads;
  }

  private Read submitRead(int position, int length) {
    Read read = addRead(position, length);
    reader.submitReads();
    return read;
  }

  private Read addRead(int position, int length) {
    var read = new Read(position, length, new CompletableFuture<>());
    reader.addRead(
        file,
        position,
        length,
        new AsyncReader.Callback() {
          @Override
          public void onRead(byte[] data) {
            read.data().complete(Optional.of(Arrays.copyOf(data, length)));
          }

          @Override
          public void onRefused() {
            read.data().complete(Optional.empty());
          }
        });
    return read;
  }

  private void checkData(Read read) {
    assertThat(read.data().join().orElseThrow())
        .isEqualTo(Arrays.copyOfRange(content, read.position(), read.position() + read.length()));
  }

  private void closeFile() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
