package io.lodestar.server.audit;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.maintenance.MetadataChecker;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import java.util.Optional;
import java.util.UUID;

/** Reads a bucket's metadata from the blob store, since the node's cache hides damage. Blocking. */
record MetadataAudit(HistoryReader reader, UUID tableUuid, int bucket) {
  /**
   * Throws if an object is missing or damaged.
   *
   * @param minTieredOffset an offset that a marker had before this call
   */
  void verifyNewestCommit(long minTieredOffset) {
    Marker marker = reader.findMarker(tableUuid);
    long tieredOffset = marker == null ? 0 : marker.tieredOffsets()[bucket];
    if (tieredOffset < minTieredOffset) {
      TableStore store = reader.getStore().getTable(tableUuid);
      var failure =
          new MalformedDataException(
              "%s lacks its newest marker: bucket %d ends at offset %d; expected at least %d"
                  .formatted(
                      store.getLocation(ObjectNames.MARKER_DIRECTORY),
                      bucket,
                      tieredOffset,
                      minTieredOffset));
      store.reportMetadataFailure(failure);
      throw failure;
    }
    if (marker == null) {
      return;
    }
    try {
      verifyCommit(marker.sequence());
    } catch (RuntimeException e) {
      // The commit may have been collected meanwhile.
      Marker newest = reader.findMarker(tableUuid);
      reader.getStore().getTable(tableUuid).reportMetadataFailure(e);
      if (newest == null || newest.sequence() <= marker.sequence()) {
        throw e;
      }
      verifyCommit(newest.sequence());
    }
  }

  private void verifyCommit(long sequence) {
    TableStore store = reader.getStore().getTable(tableUuid).withPrivateCache(0);
    Head head = store.readHead(store.readMarker(sequence).head());
    head.segments().forEach(store::readIndex);
    store.readBasePage(head, BasePage.getPageNumber(bucket));
    // Iceberg's objects belong to no bucket.
    if (bucket == 0) {
      Optional<RuntimeException> damage =
          MetadataChecker.findDamage(store, head).values().stream().findFirst();
      if (damage.isPresent()) {
        throw damage.get();
      }
    }
  }
}
