package io.lodestar.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairQueueTest {
  private static final int FLOW_COUNT = 600;
  private static final int ITEM_BYTES = 16 << 10;

  private static final class TestFlow extends FairQueue.Flow {
    long servedBytes;
  }

  private final FairQueue<TestFlow> queue = new FairQueue<>();

  /** The heavy flows enter with a small item and are charged for more, as in a turn of frames. */
  @Test
  void idleFlowPrecedesAllWaitingFlows() {
    for (int index = 0; index < FLOW_COUNT; index++) {
      queue.add(new TestFlow(), ITEM_BYTES);
    }
    for (int turn = 0; turn < 3 * FLOW_COUNT; turn++) {
      TestFlow heavy = queue.remove();
      queue.charge(heavy, 3 * ITEM_BYTES);
      queue.add(heavy, ITEM_BYTES);

      var idle = new TestFlow();
      queue.add(idle, 500);
      assertThat(queue.remove()).isSameAs(idle);
    }
  }

  @Test
  void waitingFlowsGetEqualBytes() {
    var small = new TestFlow();
    var large = new TestFlow();
    queue.add(small, 1000);
    queue.add(large, ITEM_BYTES);
    for (int turn = 0; turn < 1000; turn++) {
      TestFlow flow = queue.remove();
      int byteCount = flow.equals(small) ? 1000 : ITEM_BYTES;
      flow.servedBytes += byteCount;
      queue.add(flow, byteCount);
    }
    assertThat(Math.abs(small.servedBytes - large.servedBytes)).isLessThan(2L * ITEM_BYTES);
  }
}
