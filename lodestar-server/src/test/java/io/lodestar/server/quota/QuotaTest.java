package io.lodestar.server.quota;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lodestar.core.admin.Quota;
import io.lodestar.core.admin.QuotaRpcs.Usage;
import io.lodestar.core.admin.QuotaRpcs.UsageReport;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.server.shard.CreditPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the credit and the shares of four nodes in virtual time. */
class QuotaTest {
  private static final Caller JOB = new Caller("job", List.of());
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2, 3);
  private static final int WRITE_BYTES = 40;
  private static final int SATURATING_RATE = 200_000;

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final ShareAllocator allocator = new ShareAllocator(0);
  private final List<Node> nodes = NODE_IDS.stream().map(Node::new).toList();
  private final List<Link> links = new ArrayList<>();
  private long quotaRate;

  @BeforeEach
  void startReports() {
    nodes.forEach(node -> loop.schedule(node.id * 100_000_000L, node::reportUsage));
  }

  @ParameterizedTest
  @ValueSource(longs = {20, 1000, 100_000})
  void manyConnectionsGetTheQuotaInEqualParts(long rate) {
    setQuota(rate);
    NODE_IDS.forEach(id -> IntStream.range(0, 5).forEach(_ -> addLink(id, JOB, SATURATING_RATE)));

    assertThat(measureRate()).isCloseTo((double) rate, withinPercentage(5));
    double meanCount = links.stream().mapToLong(link -> link.sentCount).average().orElseThrow();
    assertThat(links).allMatch(link -> Math.abs(link.sentCount - meanCount) <= 0.2 * meanCount);
  }

  @Test
  void oneBusyNodeGetsNearlyAllAndLightOnesAreNotLimited() {
    setQuota(10_000);
    addLink(0, JOB, SATURATING_RATE);
    Link light = addLink(1, JOB, 1000);

    assertThat(measureRate()).isBetween(9000.0, 10_000.0);
    assertThat(light.waitingCount).isLessThan(10);
  }

  @Test
  void sharesFollowTheLoadToAnotherNode() {
    setQuota(10_000);
    Link first = addLink(0, JOB, SATURATING_RATE);
    loop.runFor(Duration.ofSeconds(5));
    first.account.close();
    links.remove(first);
    addLink(3, JOB, SATURATING_RATE);

    assertThat(measureRate()).isBetween(9000.0, 10_000.0);
  }

  @Test
  void silentNodeLosesItsShare() {
    setQuota(9000);
    List.of(0, 1, 2).forEach(id -> addLink(id, JOB, SATURATING_RATE));
    nodes.get(3).isDown = true;
    loop.runFor(Duration.ofSeconds(3));

    assertThat(measureRate()).isCloseTo(9000, withinPercentage(2));
  }

  @Test
  void quotaStartsAndEndsAtOnceOnOpenConnection() {
    addLink(0, JOB, SATURATING_RATE);
    assertThat(measureRate()).isCloseTo(SATURATING_RATE, withinPercentage(1));

    // The credit that the connection already has must not become a debt of minutes.
    setQuota(100);
    assertThat(measureRate()).isBetween(85.0, 100.0);

    nodes.forEach(node -> node.quotas.updateQuotas(List.of(), 4, loop.getNanoTime()));
    long sentCount = links.getFirst().sentCount;
    loop.runFor(Duration.ofMillis(100));
    assertThat(links.getFirst().sentCount - sentCount).isGreaterThan(SATURATING_RATE / 10);
  }

  @Test
  void otherCallersAndNodesAreNotLimited() {
    setQuota(100);
    addLink(0, new Caller("shop", List.of()), 50_000);
    addLink(0, Caller.ofNode("job"), 50_000);

    assertThat(measureRate()).isCloseTo(100_000, withinPercentage(1));
  }

  @Test
  void clientThatOverstatesItsRequestSizeGainsNothing() {
    setQuota(10_000);
    addLink(0, JOB, SATURATING_RATE).minBytes = 100_000;

    assertThat(measureRate()).isBetween(8000.0, 10_500.0);
  }

  private void setQuota(long rate) {
    quotaRate = rate;
    var quota = new Quota(JOB.name(), rate, null, Priority.NORMAL);
    nodes.forEach(node -> node.quotas.updateQuotas(List.of(quota), 4, loop.getNanoTime()));
  }

  private Link addLink(int nodeId, Caller caller, int offeredRate) {
    var link = new Link(nodes.get(nodeId), caller, offeredRate);
    links.add(link);
    loop.execute(link::addWrites);
    return link;
  }

  /** Returns the writes per second of all links in the ten seconds that start in two. */
  private double measureRate() {
    loop.runFor(Duration.ofSeconds(2));
    links.forEach(link -> link.sentCount = 0);
    loop.runFor(Duration.ofSeconds(10));
    return links.stream().mapToLong(link -> link.sentCount).sum() / 10.0;
  }

  private final class Node {
    final int id;
    final NodeQuotas quotas = new NodeQuotas();
    final CreditPool pool =
        CreditPool.create(loop, RequestKind.WRITE, Priority.NORMAL, new MemoryBudget(1 << 30), 1);
    boolean isDown;

    Node(int id) {
      this.id = id;
    }

    void reportUsage() {
      if (isDown) {
        return;
      }
      long nowNanos = loop.getNanoTime();
      List<Usage> usages = quotas.sampleUsages(nowNanos);
      allocator.recordReport(new UsageReport(id, usages), nowNanos);
      for (Usage usage : usages) {
        quotas.setShare(
            usage, allocator.computeFraction(usage, quotaRate, id, NODE_IDS, nowNanos), nowNanos);
      }
      loop.schedule(500_000_000, this::reportUsage);
    }
  }

  /** Sends its waiting writes as far as its credit allows, and then asks for more. */
  private final class Link {
    final Node node;
    final CreditPool.Account account;
    final int offeredRate;
    int minBytes = CreditRequest.OVERHEAD_BYTES + WRITE_BYTES;
    long waitingCount;
    long sentCount;
    private long limitBytes;
    private long consumedBytes;
    private boolean awaitsAnnouncement;

    Link(Node node, Caller caller, int offeredRate) {
      this.node = node;
      this.offeredRate = offeredRate;
      account =
          node.pool.openAccount(
              () -> loop.execute(this::readAnnouncement),
              () -> node.quotas.findLimiter(caller, RequestKind.WRITE));
    }

    void addWrites() {
      waitingCount += offeredRate / 1000;
      sendWrites();
      loop.schedule(1_000_000, this::addWrites);
    }

    private void sendWrites() {
      if (awaitsAnnouncement || !links.contains(this)) {
        return;
      }
      long coveredCount = (limitBytes - consumedBytes - CreditRequest.OVERHEAD_BYTES) / WRITE_BYTES;
      int count = Math.clamp(coveredCount, 0, (int) waitingCount);
      if (count > 0) {
        int cost = CreditRequest.OVERHEAD_BYTES + count * WRITE_BYTES;
        assertThat(account.tryCharge(1, count, cost)).as("no write is refused").isTrue();
        node.pool.release(1, cost);
        consumedBytes += cost;
        waitingCount -= count;
        sentCount += count;
        loop.schedule(500_000, this::readAnnouncement);
      }
      if (waitingCount > 0) {
        awaitsAnnouncement = true;
        long waitingBytes = CreditRequest.OVERHEAD_BYTES + waitingCount * WRITE_BYTES;
        int maxBytes = (int) Math.min(waitingBytes, CreditRequest.QUANTUM_BYTES);
        account.requestCredit(
            new CreditRequest(RequestKind.WRITE, consumedBytes, 1, minBytes, maxBytes));
      }
    }

    private void readAnnouncement() {
      var frame = new ByteWriter();
      account.writeAnnouncement(frame);
      if (frame.getLength() > 0) {
        var input = new ByteReader(frame.toByteArray());
        // The response's type and its request kind.
        input.skip(2);
        limitBytes = input.readVarLong();
        awaitsAnnouncement = false;
        sendWrites();
      }
    }
  }
}
