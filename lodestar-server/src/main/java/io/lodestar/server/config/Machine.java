package io.lodestar.server.config;

import java.lang.management.ManagementFactory;

/** The resources from which settings derive their defaults. */
public record Machine(int coreCount, long memoryBytes, long heapBytes) {
  /** Returns this process's resources, after CPU affinity and container limits. */
  public static Machine detect() {
    var system =
        ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
    Runtime runtime = Runtime.getRuntime();
    return new Machine(
        runtime.availableProcessors(), system.getTotalMemorySize(), runtime.maxMemory());
  }
}
