package io.lodestar.storage.index;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * This process's CPU time by kind of thread, and its device traffic, from Linux's {@code /proc}.
 *
 * @param otherNanos threads other than the event loop and the index's own, such as the collector's
 */
record ProcessUsage(
    long flushNanos,
    long mergeNanos,
    long readNanos,
    long otherNanos,
    long readBytes,
    long writtenBytes) {

  static ProcessUsage read() throws IOException {
    long flushNanos = 0;
    long mergeNanos = 0;
    long readNanos = 0;
    long otherNanos = 0;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          String name = Files.readString(thread.resolve("comm"));
          long nanos =
              Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
          if (name.startsWith("index-flush")) {
            flushNanos += nanos;
          } else if (name.startsWith("index-merge") || name.startsWith("index-delete")) {
            mergeNanos += nanos;
          } else if (name.startsWith("index-read")) {
            readNanos += nanos;
          } else if (!name.startsWith("shard") && !name.contains("Compiler")) {
            otherNanos += nanos;
          }
        } catch (NoSuchFileException e) {
          // The thread has ended.
        }
      }
    }
    List<String> counters = Files.readAllLines(Path.of("/proc/self/io"));
    return new ProcessUsage(
        flushNanos,
        mergeNanos,
        readNanos,
        otherNanos,
        findCounter(counters, "read_bytes: "),
        findCounter(counters, "write_bytes: "));
  }

  ProcessUsage subtract(ProcessUsage start) {
    return new ProcessUsage(
        flushNanos - start.flushNanos,
        mergeNanos - start.mergeNanos,
        readNanos - start.readNanos,
        otherNanos - start.otherNanos,
        readBytes - start.readBytes,
        writtenBytes - start.writtenBytes);
  }

  private static long findCounter(List<String> lines, String prefix) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .sum();
  }
}
