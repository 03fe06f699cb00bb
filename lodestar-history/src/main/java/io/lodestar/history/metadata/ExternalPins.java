package io.lodestar.history.metadata;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The pins that other clusters' restores hold in a table's directory. Methods block.
 *
 * <p>A restore writes a pin without a head before it reads the newest marker, and then adds that
 * marker's head. A collection that missed the pin therefore has no newer head, and a purge, which
 * deletes the markers before it looks for pins, cannot miss it.
 */
public record ExternalPins(TableStore store) {
  private static final String DIRECTORY = "pins";

  /** Exists from the first pin on, so a listing that lacks it is known to be incomplete. */
  private static final String SENTINEL_NAME = DIRECTORY + "/used";

  /** Keeps what {@code head} reaches, or every object if it is null. */
  public record Pin(@Nullable String head) {}

  public void writePin(UUID pinId, @Nullable String head) {
    store.writeDocument(DIRECTORY + "/" + pinId, new Pin(head));
    store.getBlobStore().write(store.getBlobName(SENTINEL_NAME), new byte[0]);
  }

  public void deletePin(UUID pinId) {
    store.delete(List.of(DIRECTORY + "/" + pinId));
  }

  /** Returns the pins by their locations. */
  public SortedMap<String, Pin> readPins() {
    SortedMap<String, Pin> pins = new TreeMap<>();
    if (!store.getBlobStore().exists(store.getBlobName(SENTINEL_NAME))) {
      return pins;
    }
    List<String> blobNames =
        Lists.newArrayList(store.getBlobStore().list(store.getBlobName(DIRECTORY)));
    checkState(
        blobNames.contains(store.getBlobName(SENTINEL_NAME)),
        "the listing of %s is incomplete",
        store.getLocation(DIRECTORY));
    for (String blobName : blobNames) {
      String name = blobName.substring(store.getDirectory().length() + 1);
      if (name.matches(DIRECTORY + "/[-0-9a-f]{36}")) {
        pins.put(store.getLocation(name), store.readDocument(name, Pin.class));
      }
    }
    return pins;
  }
}
