package io.lodestar.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The time that one thread has run or has waited for a core, as Linux's scheduler counts it. */
final class CpuDemand {
  private static final ThreadLocal<CpuDemand> CURRENT = ThreadLocal.withInitial(CpuDemand::new);

  private final ByteBuffer buffer = ByteBuffer.allocate(64);

  /** Stays open until the collector frees it, after the thread's end. */
  private @Nullable FileChannel channel;

  private boolean unsupported;
  private long lastTotalNanos;

  private CpuDemand() {}

  /** Returns the calling thread's demand, or 0 if that is not counted. */
  static long getTotalNanos() {
    CpuDemand demand = CURRENT.get();

    try {
      if (!demand.unsupported) {
        demand.lastTotalNanos = demand.readTotalNanos();
      }
    } catch (IOException e) {
      demand.unsupported = true;
    }

    return demand.lastTotalNanos;
  }

  private long readTotalNanos() throws IOException {
    if (channel == null) {
      channel = FileChannel.open(Path.of("/proc/thread-self/schedstat"));
    }

    channel.read(buffer.clear(), 0);
    String[] fields = new String(buffer.array(), 0, buffer.position(), US_ASCII).split(" ", 3);
    return Long.parseLong(fields[0]) + Long.parseLong(fields[1]);
  }
}
