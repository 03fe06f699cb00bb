package io.lodestar.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.runtime.ManualEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CreditPoolTest {
  private static final long CAPACITY_BYTES = 12 << 20;
  private static final int QUANTUM_BYTES = CreditRequest.QUANTUM_BYTES;

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final CreditPool pool =
      new CreditPool(
          loop, RequestKind.WRITE, new MemoryBudget(0).openAccount(MemoryPool.WRITES, 1));

  /** The client's side of one account. */
  private final class Client {
    final CreditPool.Account account =
        pool.openAccount(() -> loop.execute(this::readResponse), () -> null);
    long limitBytes;
    long consumedBytes;
    long[] fullGroupIds = {};

    long getCredit() {
      return limitBytes - consumedBytes;
    }

    void requestCredit(long groupId, int cost) {
      account.requestCredit(
          new CreditRequest(RequestKind.WRITE, consumedBytes, groupId, cost, cost));
      loop.runFor(Duration.ofMillis(1));
    }

    boolean sendRequest(long groupId, int cost) {
      consumedBytes += cost;
      return account.tryCharge(groupId, 1, cost);
    }

    void readResponse() {
      var frame = new ByteWriter();
      frame.writeByte(FrameType.RESPONSE);
      account.writeAnnouncement(frame);
      Responses.read(
          frame.toByteArray(),
          Reflection.newProxy(
              Responses.Handler.class,
              (_, _, arguments) -> {
                limitBytes = (long) arguments[1];
                fullGroupIds = (long[]) arguments[2];
                return null;
              }));
    }
  }

  @Test
  void advancesLeaveSpaceForTheLargestRequest() {
    List<Client> clients = Stream.generate(Client::new).limit(2000).toList();
    for (Client client : clients) {
      client.account.offerAdvance();
      client.readResponse();
    }
    assertThat(clients).allMatch(client -> client.getCredit() >= 500);

    var loader = new Client();
    loader.requestCredit(1, CreditRequest.MAX_COST_BYTES);
    assertThat(loader.getCredit()).isEqualTo(CreditRequest.MAX_COST_BYTES);
  }

  @Test
  void requestWithoutCreditIsRefused() {
    assertThat(new Client().sendRequest(1, 300)).isFalse();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void smallDemandOvertakesLargeOnesWhenThePoolIsFull() {
    fillPool();
    List<Client> loaders = Stream.generate(Client::new).limit(20).toList();
    loaders.forEach(loader -> loader.requestCredit(1, QUANTUM_BYTES));
    var light = new Client();
    light.requestCredit(1, 500);
    assertThat(light.getCredit()).isZero();

    pool.release(100, QUANTUM_BYTES);
    pool.release(101, QUANTUM_BYTES);
    loop.runFor(Duration.ofMillis(1));

    assertThat(light.getCredit()).isEqualTo(500);
    assertThat(loaders.stream().filter(loader -> loader.getCredit() > 0))
        .containsExactly(loaders.getFirst());
  }

  @Test
  void unusedCreditIsReclaimedForOthersButHonoredInTransit() {
    var paused = new Client();
    paused.requestCredit(1, CreditRequest.MAX_COST_BYTES);
    var waiting = new Client();
    waiting.requestCredit(2, CreditRequest.MAX_COST_BYTES);
    assertThat(waiting.getCredit()).isZero();

    loop.runFor(Duration.ofMillis(1100));

    assertThat(paused.getCredit()).isZero();
    assertThat(waiting.getCredit()).isEqualTo(CreditRequest.MAX_COST_BYTES);
    assertThat(paused.sendRequest(1, CreditRequest.MAX_COST_BYTES)).isTrue();
  }

  @Test
  void closedConnectionReturnsItsCredit() {
    var closing = new Client();
    closing.requestCredit(1, CreditRequest.MAX_COST_BYTES);
    var waiting = new Client();
    waiting.requestCredit(2, CreditRequest.MAX_COST_BYTES);

    closing.account.close();
    loop.runFor(Duration.ofMillis(1));

    assertThat(waiting.getCredit()).isEqualTo(CreditRequest.MAX_COST_BYTES);
  }

  @Test
  void stalledBucketGetsNoCreditUntilItDrains() {
    List<Client> clients = Stream.generate(Client::new).limit(100).toList();
    for (Client client : clients) {
      client.requestCredit(7, QUANTUM_BYTES);
      if (client.fullGroupIds.length == 0) {
        assertThat(client.sendRequest(7, QUANTUM_BYTES)).isTrue();
      }
    }
    assertThat(pool.getUsedBytes()).isEqualTo(CAPACITY_BYTES / 4);
    Client throttled = clients.getLast();
    assertThat(throttled.fullGroupIds).containsExactly(7);

    throttled.requestCredit(8, QUANTUM_BYTES);
    assertThat(throttled.getCredit()).isEqualTo(QUANTUM_BYTES);

    pool.release(7, (int) CAPACITY_BYTES / 8);
    loop.runFor(Duration.ofMillis(1));
    assertThat(clients).allMatch(client -> client.fullGroupIds.length == 0);
  }

  /** Uses the whole capacity, with one quantum in each bucket from 100 on. */
  private void fillPool() {
    for (long groupId = 100; pool.getUsedBytes() < CAPACITY_BYTES; groupId++) {
      var client = new Client();
      client.requestCredit(groupId, QUANTUM_BYTES);
      assertThat(client.sendRequest(groupId, QUANTUM_BYTES)).isTrue();
    }
  }
}
