package io.lodestar.testkit.simulation.fault;

import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Faults of one node's disk. The promises hold while one replica at a time loses synced data, so
 * after such a loss the next waits until the cluster has been healthy again.
 */
final class DiskFaults {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Map<Integer, MemoryDisk> backups = new HashMap<>();

  /** The node that has lost data and may not have caught up. */
  private @Nullable SimulatedNode damagedNode;

  /** True while a running node has damage that it may not have noticed. */
  private boolean hasHiddenDamage;

  DiskFaults(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** Returns true, and notes it, if {@code node} may lose synced data now. */
  boolean claimDamage(SimulatedNode node) {
    if (hasHiddenDamage
        || (damagedNode != null
            && !damagedNode.equals(node)
            && cluster.findProblem().isPresent())) {
      return false;
    }
    damagedNode = node;
    return true;
  }

  void takeBackup(SimulatedNode node) {
    backups.put(node.getId(), node.getDisk().copy());
  }

  void wipe(SimulatedNode node) {
    if (claimDamage(node)) {
      node.replaceDisk(new MemoryDisk());
    }
  }

  void restoreBackup(SimulatedNode node) {
    MemoryDisk backup = backups.get(node.getId());
    if (backup != null && claimDamage(node)) {
      node.replaceDisk(backup.copy());
    }
  }

  void damageFile(SimulatedNode node) {
    if (claimDamage(node)) {
      node.kill();
      damageRandomFile(node);
    }
  }

  /** Damages a file of a running node, and returns the restart that makes it check its WAL. */
  Runnable corruptSilently(SimulatedNode node) {
    if (!claimDamage(node)) {
      return () -> {};
    }
    hasHiddenDamage = true;
    node.setHaltAllowed(true);
    node.setDiskFault(MemoryDisk.FaultInjector.NONE);
    damageRandomFile(node);
    return () -> {
      node.kill();
      node.start();
      hasHiddenDamage = false;
    };
  }

  private void damageRandomFile(SimulatedNode node) {
    MemoryDisk disk = node.getDisk();
    // The node's identity and metadata are directly in the data directory. A reserve has no data.
    List<Path> files =
        disk.listAllFiles().stream()
            .filter(file -> file.getNameCount() > 2 && !file.endsWith("reserve"))
            .toList();
    if (files.isEmpty()) {
      return;
    }
    Path path = files.get(random.nextInt(files.size()));
    try (DiskFile file = disk.openFile(path)) {
      if (file.getSize() > 0) {
        // Segments are mostly zeros, so positions near the start are preferred.
        long position = random.nextLong(1 + random.nextLong(file.getSize()));
        if (node.isRunning() || random.nextBoolean()) {
          disk.flipBit(path, 8 * position + random.nextInt(8));
        } else {
          file.truncate(position);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs {@code crash} before one of the node's next disk operations. */
  void crashDuringTask(SimulatedNode node, Runnable crash) {
    int[] remainingCount = {random.nextInt(1 << random.nextInt(1, 8))};
    node.setDiskFault(
        (_, _) -> {
          if (remainingCount[0]-- == 0) {
            crash.run();
          }
        });
  }

  void failNextSync(SimulatedNode node) {
    node.setHaltAllowed(true);
    node.setDiskFault(
        (operation, path) -> {
          if (operation == MemoryDisk.Operation.SYNC) {
            node.setDiskFault(MemoryDisk.FaultInjector.NONE);
            throw new IOException("Input/output error: " + path);
          }
        });
  }

  /** Leaves the disk little or no free space, and returns what frees it again. */
  Runnable fill(SimulatedNode node) {
    MemoryDisk disk = node.getDisk();
    node.setHaltAllowed(true);
    disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(100_000));
    return () -> disk.setCapacityBytes(Long.MAX_VALUE);
  }
}
