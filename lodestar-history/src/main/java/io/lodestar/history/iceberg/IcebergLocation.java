package io.lodestar.history.iceberg;

import io.lodestar.core.rpc.Json;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Detects that the blob store has moved since a head's Iceberg tables were written. */
public final class IcebergLocation {
  private record Metadata(String location) {}

  private IcebergLocation() {}

  /** Blocks. A damaged {@code metadata.json} is reported, and the manifests decide instead. */
  public static boolean hasMoved(TableStore store, Head head) {
    String name = head.changelogTable().metadataFile();
    try {
      return name != null
          && !store
              .getBlobStore()
              .getLocation(store.getDirectory())
              .equals(
                  Json.decodeKnownFields(
                          store.getBlobStore().read(store.getBlobName(name)), Metadata.class)
                      .location());
    } catch (RuntimeException e) {
      if (DamagedObjects.isDamage(e)) {
        store.reportMetadataFailure(e);
        return !findMovedManifests(store, head, Set.of()).isEmpty();
      }
      throw e;
    }
  }

  /**
   * Returns the names of the intact manifests that have another location, except those of the base
   * pages in {@code excludedPageNames}. Reads all manifests, and blocks.
   */
  public static Set<String> findMovedManifests(
      TableStore store, Head head, Set<String> excludedPageNames) {
    var verifier = new IcebergVerifier(store);
    return Stream.concat(
            head.segments().stream().map(Segment::manifest),
            head.basePages().values().stream()
                .filter(page -> !excludedPageNames.contains(page.name()))
                .flatMap(page -> page.listManifests().stream()))
        .filter(
            manifest ->
                DamagedObjects.readIfIntact(store, () -> verifier.hasOtherLocation(manifest))
                    .orElse(false))
        .map(Manifest::name)
        .collect(Collectors.toUnmodifiableSet());
  }
}
