package io.lodestar.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.DiscardingConnection;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.stream.Compression;
import io.lodestar.core.stream.StreamFrames;
import io.lodestar.server.network.SendWindows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Whatever a client sends, a stream endpoint serves it or rejects it as malformed. */
class SubscriberFuzzTest {
  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));

  @Test
  void mutatedFramesNeverRaiseAnotherException() {
    var random = new SplittableRandom(1);
    var endpoint =
        new StreamEndpoint(
            loop,
            loop,
            loop,
            loop,
            new SendWindows(),
            new NodeInfo(1, new Address("node", 7400), "", 1),
            () -> 1,
            MemoryAccount.withFixedLimit(1 << 20),
            Compression.LZ4);
    endpoint.addShard(0, new ShardForwarder(loop, endpoint, MemoryAccount.withFixedLimit(1 << 20)));
    var bits = BitSet.valueOf(new long[] {-1});
    List<ByteWriter> validFrames =
        List.of(
            new StreamFrames.Subscribe(1, new UUID(1, 2), bits, bits, false, "").encode(),
            StreamFrames.encodeAddBucket(new OffsetRange(1, 300, Long.MAX_VALUE)),
            StreamFrames.encodeAddBucket(new OffsetRange(2, 0, 5)),
            StreamFrames.encodeCredit(1 << 20));
    int rejectionCount = 0;
    int roundCount = 50_000;
    for (int round = 0; round < roundCount; round++) {
      var connection = new DiscardingConnection();
      ConnectionListener listener = endpoint.accept(connection);
      try {
        for (ByteWriter frame : validFrames) {
          listener.onFrame(connection, mutateFrame(frame.toByteArray(), random));
        }
      } catch (MalformedDataException expected) {
        rejectionCount++;
      }
      runTasks(random.nextInt(4));
      listener.onClose(connection, null);
      runTasks(Integer.MAX_VALUE);
    }
    assertThat(rejectionCount).isBetween(roundCount / 10, roundCount - roundCount / 10);
  }

  private void runTasks(int maxCount) {
    for (int i = 0; i < maxCount && loop.hasDueTask(); i++) {
      loop.runNextTask();
    }
  }

  private static byte[] mutateFrame(byte[] frame, RandomGenerator random) {
    while (random.nextInt(3) == 0) {
      frame[random.nextInt(frame.length)] = (byte) (random.nextBoolean() ? -1 : random.nextInt());
    }
    return random.nextInt(10) == 0
        ? Arrays.copyOf(frame, random.nextInt(1, 2 * frame.length))
        : frame;
  }
}
