package io.lodestar.bench.store;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;

/**
 * Connects the workload runner to a store. Implementations are found by {@link
 * java.util.ServiceLoader}, also in a jar outside the class path.
 */
public interface StoreAdapter {
  /** Returns the name that selects this adapter. */
  String getName();

  /**
   * Returns whether writes and lookups report offsets in a dense changelog. Without them the
   * promises are not checked.
   */
  boolean hasVersions();

  /**
   * Opens a client.
   *
   * @param servers comma-separated {@code HOST:PORT} addresses
   * @param options the workload's {@code clients.options}
   */
  StoreClient connectClient(String servers, int maxRowsPerRequest, Map<String, String> options);

  /** Starts a thread for clients with the arguments of {@link #connectClient}. */
  default ClientThread startClientThread(
      String name, String servers, int maxRowsPerRequest, Map<String, String> options) {
    return new ExecutorClientThread(name, () -> connectClient(servers, maxRowsPerRequest, options));
  }

  /** Returns the adapter called {@code name}, from the class path or from {@code jars}. */
  static StoreAdapter loadAdapter(String name, List<Path> jars) throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path jar : jars) {
      checkArgument(Files.exists(jar), "adapter jar %s does not exist", jar);
      urls.add(jar.toUri().toURL());
    }
    ClassLoader loader =
        new URLClassLoader(urls.toArray(URL[]::new), StoreAdapter.class.getClassLoader());
    List<String> availableNames = new ArrayList<>();
    for (StoreAdapter adapter : ServiceLoader.load(StoreAdapter.class, loader)) {
      if (adapter.getName().equals(name)) {
        // Threads inherit it, and the peer's client may load services through it.
        Thread.currentThread().setContextClassLoader(loader);
        return adapter;
      }
      availableNames.add(adapter.getName());
    }
    throw new IllegalArgumentException(
        "unknown adapter '" + name + "'; available adapters: " + availableNames);
  }
}
