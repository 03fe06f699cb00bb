package io.lodestar.testkit.simulation.cluster;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.client.Lodestar;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.testkit.simulation.SimulatedProcess;

/** A production client and the process that it runs in. */
public record SimulatedClient(String hostName, SimulatedProcess process, Lodestar client) {
  public EventLoop getLoop() {
    return getContext(client).getLoop();
  }
}
