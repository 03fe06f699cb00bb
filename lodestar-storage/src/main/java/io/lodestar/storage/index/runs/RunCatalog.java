package io.lodestar.storage.index.runs;

import io.lodestar.core.runtime.Environment;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.PendingCalls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The set of live runs. A change becomes visible to readers only after the manifest is durable. */
final class RunCatalog {
  private static final String MANIFEST_NAME = "MANIFEST";

  /** Edits the run lists, newest first. A partition that is removed from the map is deleted. */
  interface Edit {
    void applyTo(Map<RunPartition, List<Run>> runsByPartition);
  }

  private final Environment environment;
  private final Disk disk;
  private final Path directory;
  private final PendingCalls calls;
  private volatile List<RunPartition> partitions = List.of();
  private volatile int maxRunCount;
  private boolean isClosed;

  RunCatalog(Environment environment, Disk disk, Path directory, PendingCalls calls) {
    this.calls = calls;
    this.environment = environment;
    this.disk = disk;
    this.directory = directory;
  }

  List<RunPartition> getPartitions() {
    return partitions;
  }

  /** Returns the largest {@link RunLists#getDepth} of a partition. */
  int getMaxRunCount() {
    return maxRunCount;
  }

  Map<RunManifest.PartitionId, List<RunDescriptor>> readManifest() throws IOException {
    Path path = directory.resolve(MANIFEST_NAME);
    return disk.exists(path) ? RunManifest.decode(path, disk.readFile(path)) : Map.of();
  }

  void setPartitions(List<RunPartition> newPartitions) {
    partitions = List.copyOf(newPartitions);
    maxRunCount =
        newPartitions.stream().mapToInt(each -> RunLists.getDepth(each.getRuns())).max().orElse(0);
  }

  /**
   * Durably applies {@code edit}. Takes over the references of {@code newRuns}, and releases every
   * run, old or new, that is not live afterwards.
   */
  void commit(List<Run> newRuns, Edit edit) throws IOException {
    Set<Run> obsoleteRuns = new LinkedHashSet<>(newRuns);
    try {
      synchronized (this) {
        Map<RunPartition, List<Run>> runsByPartition = new LinkedHashMap<>();
        partitions.forEach(each -> runsByPartition.put(each, new ArrayList<>(each.getRuns())));
        edit.applyTo(runsByPartition);
        runsByPartition.keySet().removeIf(each -> each.isDiscarded);
        writeManifest(RunManifest.encode(runsByPartition), obsoleteRuns);
        for (RunPartition partition : partitions) {
          obsoleteRuns.addAll(partition.getRuns());
          if (!runsByPartition.containsKey(partition)) {
            partition.setRuns(List.of());
          }
        }
        runsByPartition.forEach(
            (partition, runs) -> {
              partition.setRuns(runs);
              runs.forEach(obsoleteRuns::remove);
            });
        setPartitions(List.copyOf(runsByPartition.keySet()));
      }
    } finally {
      obsoleteRuns.forEach(Run::release);
    }
  }

  synchronized void close() {
    isClosed = true;
  }

  private void writeManifest(byte[] content, Set<Run> newRuns) throws IOException {
    if (isClosed) {
      throw new IOException("index " + directory + " is closed");
    }
    Path temporaryPath = directory.resolve(MANIFEST_NAME + ".tmp");
    try (var _ = calls.beginCall();
        DiskFile file = disk.createFile(temporaryPath)) {
      file.write(0, content, 0, content.length);
      file.sync();
    }
    try {
      // The names of the new run files must be durable before the manifest that refers to them.
      calls.runCall(() -> disk.syncDirectory(directory));
      calls.runCall(() -> disk.renameFile(temporaryPath, directory.resolve(MANIFEST_NAME)));
      calls.runCall(() -> disk.syncDirectory(directory));
    } catch (IOException e) {
      // Either manifest may survive, so the files of both must stay.
      newRuns.clear();
      isClosed = true;
      environment.halt("cannot replace the manifest of index " + directory, e);
      throw e;
    }
  }
}
