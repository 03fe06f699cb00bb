package io.lodestar.server.concurrent;

import io.lodestar.core.rpc.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Limits how many asynchronous tasks run at once, and starts the lowest rank first. Thread-safe.
 */
public final class SlotQueue {
  private record Waiter(IntSupplier rank, Runnable start) {}

  private final List<Waiter> waiters = new ArrayList<>();
  private int freeSlotCount;

  public SlotQueue(int slotCount) {
    freeSlotCount = slotCount;
  }

  /**
   * Starts {@code task} on {@code loop} when it has a slot, which it holds until its result is
   * complete.
   *
   * @param rank is called on any thread whenever a slot becomes free
   */
  public <T> CompletableFuture<T> submitTask(
      Executor loop, IntSupplier rank, Supplier<CompletableFuture<T>> task) {
    var slot = new CompletableFuture<Empty>();
    CompletableFuture<T> result =
        slot.thenCompose(_ -> task.get()).whenComplete((_, _) -> releaseSlot());
    acquireSlot(new Waiter(rank, () -> loop.execute(() -> slot.complete(Empty.INSTANCE))));
    return result;
  }

  private synchronized void acquireSlot(Waiter waiter) {
    if (freeSlotCount > 0) {
      freeSlotCount--;
      waiter.start().run();
    } else {
      waiters.add(waiter);
    }
  }

  private synchronized void releaseSlot() {
    if (waiters.isEmpty()) {
      freeSlotCount++;
    } else {
      Waiter next =
          Collections.min(waiters, Comparator.comparingInt(waiter -> waiter.rank().getAsInt()));
      waiters.remove(next);
      next.start().run();
    }
  }
}
