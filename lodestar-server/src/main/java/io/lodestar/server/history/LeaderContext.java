package io.lodestar.server.history;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.history.HistoryOptions;
import io.lodestar.server.controller.ControllerContext;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** What the parts of a {@link HistoryLeader} share during one term. Used on the control loop. */
final class LeaderContext {
  private final HistoryService service;
  private final ControllerContext controller;
  private final HistoryState state;
  private final StoreClaimer claimer;
  private boolean closed;

  LeaderContext(HistoryService service, ControllerContext controller, HistoryState state) {
    this.service = service;
    this.controller = controller;
    this.state = state;
    claimer = new StoreClaimer(this, service.getUncheckedBlobStore());
  }

  /** See {@link StoreClaimer#claimStore}. */
  CompletableFuture<Empty> claimStore() {
    return claimer.claimStore();
  }

  HistoryService getService() {
    return service;
  }

  ControllerContext getController() {
    return controller;
  }

  HistoryState getState() {
    return state;
  }

  EventLoop getLoop() {
    return controller.getEventLoop();
  }

  /** Returns the cluster time, or a lower bound of it. */
  long getTimeMicros() {
    return service.getNode().clock().readTime().micros();
  }

  HistoryOptions getOptions() {
    return service.getOptions();
  }

  /** Fails once the term has ended, so that its unfinished work cannot reach into a later one. */
  CompletableFuture<Empty> propose(HistoryCommand command) {
    if (closed) {
      return CompletableFuture.failedFuture(
          new RpcException(RpcError.NOT_LEADER, "this node no longer leads the controller"));
    }
    return controller.propose(Json.encode(command), Empty.class);
  }

  /** Runs blocking work of the controller. The result completes on the control loop. */
  <T> CompletableFuture<T> runBlocking(Callable<T> work) {
    return BlockingCalls.run(service.getCommitExecutor(), getLoop(), work);
  }

  /** Throws {@link RpcError#NOT_LEADER} if the term has ended. */
  void checkLeading() {
    if (closed) {
      throw new RpcException(RpcError.NOT_LEADER, "this node no longer leads the controller");
    }
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
  }
}
