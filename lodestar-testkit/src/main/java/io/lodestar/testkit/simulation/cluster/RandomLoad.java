package io.lodestar.testkit.simulation.cluster;

import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemChange;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.Operation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Keeps a {@link Workload} busy with every kind of request, on few keys so that they conflict. */
public final class RandomLoad {
  private static final int ITEMS_PER_SHOP = 3;
  private static final int MAX_PENDING_COUNT = 200;
  private static final int MAX_READER_COUNT = 4;
  private static final Kind[] KINDS = Kind.values();

  /**
   * The shape of the load.
   *
   * @param meanInterval the mean time between two bursts of one client
   */
  public record Shape(int clientCount, int shopCount, int maxNoteLength, Duration meanInterval) {
    public static final Shape DEFAULT = new Shape(3, 8, 200, Duration.ofMillis(50));
  }

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Workload workload;
  private final Shape shape;
  private final List<RecordingClient> clients = new ArrayList<>();
  private final List<RecordingReader> readers = new ArrayList<>();

  /** The newest streamed offset of each key, which conditions on the version use. */
  private final Map<ItemKey, Long> versions = new HashMap<>();

  private final Map<Integer, Long> endOffsets = new TreeMap<>();
  private boolean stopped;

  /** Starts the load. The cluster must be able to open the table. */
  public RandomLoad(Simulation simulation, Workload workload, Shape shape) {
    this.simulation = simulation;
    this.workload = workload;
    this.shape = shape;
    random = simulation.getRandom().split();
    for (int i = 0; i < shape.clientCount(); i++) {
      // Short timeouts produce unknown outcomes; long ones produce retries across failovers.
      clients.add(workload.addClient(Duration.ofMillis(random.nextBoolean() ? 700 : 20_000)));
    }
    workload.addReader(pickClient(), false).setListener(this::onChange);
    clients.forEach(this::submitBurst);
    changeReaders();
  }

  public void stop() {
    stopped = true;
  }

  private void submitBurst(RecordingClient client) {
    if (stopped) {
      return;
    }
    int requestCount = random.nextInt(10) == 0 ? random.nextInt(1, 20) : 1;
    for (int i = 0; i < requestCount && client.getPendingCount() < MAX_PENDING_COUNT; i++) {
      submitRequest(client);
    }
    long delayNanos = (long) (random.nextExponential() * shape.meanInterval().toNanos());
    client.getClient().getLoop().schedule(delayNanos, () -> submitBurst(client));
  }

  private void submitRequest(RecordingClient client) {
    // The lower of two draws makes the first shops hot.
    int shopLimit = random.nextInt(shape.shopCount());
    long shop = Math.min(shopLimit, random.nextInt(shape.shopCount()));
    var key = new ItemKey(shop, random.nextInt(ITEMS_PER_SHOP));
    int choice = random.nextInt(10);
    if (choice == 0 && random.nextBoolean()) {
      client.scanShop(shop, ITEMS_PER_SHOP);
    } else if (choice < 3) {
      client.lookup(key);
    } else if (choice == 3) {
      var otherKey = new ItemKey(shop, (key.item() + 1) % ITEMS_PER_SHOP);
      client.write(
          new Operation(Kind.RESERVE_STOCK, key, 1, ""),
          new Operation(Kind.ADD_STOCK, otherKey, 1, ""));
    } else {
      Kind kind = KINDS[random.nextInt(KINDS.length)];
      long argument =
          kind == Kind.SET_NOTE_IF_VERSION ? versions.getOrDefault(key, 0L) : random.nextInt(1, 6);
      String note =
          Character.toString('a' + random.nextInt(26))
              .repeat(random.nextInt(shape.maxNoteLength()));
      client.write(new Operation(kind, key, argument, note));
    }
  }

  private void onChange(ItemChange change) {
    versions.put(change.key(), change.offset());
    endOffsets.put(change.bucket(), change.offset() + 1);
    if (!stopped && random.nextInt(8) == 0) {
      pickClient().lookup(change.key());
    }
  }

  /** Starts, stalls, resumes or closes one reader, or scans history and a projection. */
  private void changeReaders() {
    if (stopped) {
      return;
    }
    int position = random.nextInt(MAX_READER_COUNT);
    if (random.nextInt(3) == 0) {
      workload.scanRandomHistory();
      workload.readRandomProjection(pickClient());
    } else if (position < readers.size()) {
      if (random.nextInt(3) == 0) {
        workload.closeReader(readers.remove(position));
      } else {
        readers.get(position).setStalled(random.nextBoolean());
      }
    } else if (!endOffsets.isEmpty()) {
      Map<Integer, Long> startOffsets = new TreeMap<>(endOffsets);
      startOffsets.replaceAll((_, endOffset) -> random.nextLong(endOffset + 1));
      readers.add(workload.addReader(pickClient(), startOffsets, random.nextInt(4) == 0));
    }
    simulation.schedule(Duration.ofMillis(random.nextInt(2000)), this::changeReaders);
  }

  private RecordingClient pickClient() {
    return clients.get(random.nextInt(clients.size()));
  }
}
