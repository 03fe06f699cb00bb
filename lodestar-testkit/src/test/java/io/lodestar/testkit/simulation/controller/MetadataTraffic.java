package io.lodestar.testkit.simulation.controller;

import io.lodestar.testkit.simulation.SimulatedNetwork;
import io.lodestar.testkit.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.util.function.ObjIntConsumer;

/** Finds the control calls and responses that carry metadata on a simulated network. */
final class MetadataTraffic {
  private static final int INSPECTED_BYTES = 512;

  private MetadataTraffic() {}

  /** Passes the target host and the length of each frame with a metadata delta to {@code sink}. */
  static void observeDeltas(Simulation simulation, ObjIntConsumer<String> sink) {
    observeFrames(simulation, "\"delta\":\"", sink);
  }

  /** Like {@link #observeDeltas}, for the frames that have {@code text} near their start. */
  static void observeFrames(Simulation simulation, String text, ObjIntConsumer<String> sink) {
    simulation
        .getNetwork()
        .setFrameFilter(
            (_, targetHost, frame) -> {
              int length = Math.min(frame.length, INSPECTED_BYTES);
              if (new String(frame, 0, length, StandardCharsets.ISO_8859_1).contains(text)) {
                sink.accept(targetHost, frame.length);
              }
              return frame;
            });
  }

  static void stopObserving(Simulation simulation) {
    simulation.getNetwork().setFrameFilter(SimulatedNetwork.FrameFilter.NONE);
  }
}
