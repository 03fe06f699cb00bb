package io.lodestar.launcher;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the processes that own local TCP connections, from {@code /proc}. */
final class SocketOwners {
  /** The two ports of one end of a loopback connection. */
  record Endpoints(int localPort, int remotePort) {}

  private static final Splitter COLUMNS = Splitter.on(' ').omitEmptyStrings();

  private SocketOwners() {}

  /** Returns, for each connection of one of {@code processIds}, that process's key. */
  static Map<Endpoints, Integer> findOwners(Map<Integer, Long> processIds) {
    Map<String, Integer> ownersByLink = new HashMap<>();
    processIds.forEach(
        (key, pid) -> listDescriptorLinks(pid).forEach(link -> ownersByLink.put(link, key)));
    Map<Endpoints, Integer> owners = new HashMap<>();
    for (String table : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
      for (String line : readLines(Path.of(table))) {
        List<String> columns = COLUMNS.splitToList(line);
        Integer owner = ownersByLink.get("socket:[" + columns.get(9) + "]");
        if (owner != null) {
          owners.put(new Endpoints(parsePort(columns.get(1)), parsePort(columns.get(2))), owner);
        }
      }
    }
    return owners;
  }

  private static List<String> listDescriptorLinks(long pid) {
    List<String> links = new ArrayList<>();
    File[] descriptors = new File("/proc/" + pid + "/fd").listFiles();
    for (File descriptor : descriptors == null ? new File[0] : descriptors) {
      try {
        links.add(Files.readSymbolicLink(descriptor.toPath()).toString());
      } catch (IOException e) {
        // The descriptor was closed meanwhile.
      }
    }
    return links;
  }

  private static List<String> readLines(Path file) {
    try {
      return Files.exists(file) ? Files.readAllLines(file) : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int parsePort(String hexAddress) {
    return Integer.parseInt(hexAddress.substring(hexAddress.indexOf(':') + 1), 16);
  }
}
