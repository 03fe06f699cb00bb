package io.lodestar.history.iceberg;

import io.lodestar.core.rpc.Json;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.TableStore;

/** Detects that the blob store has moved since a head's Iceberg tables were written. */
public final class IcebergLocation {
  private record Metadata(String location) {}

  private IcebergLocation() {}

  /** Blocks. A damaged {@code metadata.json} counts as a move, so that it is replaced. */
  public static boolean hasMoved(TableStore store, Head head) {
    String name = head.changelogTable().metadataFile();
    try {
      return name != null
          && !store
              .getBlobStore()
              .getLocation(store.getDirectory())
              .equals(
                  Json.decode(store.getBlobStore().read(store.getBlobName(name)), Metadata.class)
                      .location());
    } catch (RuntimeException e) {
      if (DamagedObjects.isDamage(e)) {
        return true;
      }
      throw e;
    }
  }
}
