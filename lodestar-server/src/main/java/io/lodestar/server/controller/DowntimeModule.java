package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.Json;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Replicates for how long nodes have been down, so that {@code repair.delay} survives elections.
 */
final class DowntimeModule implements ControllerModule {
  private static final int FORMAT_VERSION = 1;

  /**
   * Each command and snapshot is the whole state.
   *
   * @param witnessProcessIds the processes of the controller's replicas that ran at that time
   */
  record Downtimes(
      int formatVersion, Map<Integer, Long> secondsByNode, List<Long> witnessProcessIds) {
    static final Downtimes NONE = new Downtimes(Map.of(), List.of());

    Downtimes(Map<Integer, Long> secondsByNode, List<Long> witnessProcessIds) {
      this(FORMAT_VERSION, secondsByNode, witnessProcessIds);
    }
  }

  private @Nullable ControllerContext context;
  private Downtimes downtimes = Downtimes.NONE;

  Downtimes getDowntimes() {
    return downtimes;
  }

  CompletableFuture<Empty> logDowntimes(Downtimes newDowntimes) {
    return requireNonNull(context).propose(Json.encode(newDowntimes), Empty.class);
  }

  @Override
  public String getName() {
    return "downtime";
  }

  @Override
  public void start(ControllerContext newContext) {
    context = newContext;
  }

  @Override
  public Object applyCommand(byte[] command) {
    installSnapshot(command);
    return Empty.INSTANCE;
  }

  @Override
  public byte[] createSnapshot() {
    return Json.encode(downtimes);
  }

  @Override
  public void installSnapshot(byte[] snapshot) {
    downtimes = Json.decode(snapshot, Downtimes.class);
    checkState(
        downtimes.formatVersion() == FORMAT_VERSION,
        "the nodes' downtimes have format version %s; expected %s",
        downtimes.formatVersion(),
        FORMAT_VERSION);
  }
}
