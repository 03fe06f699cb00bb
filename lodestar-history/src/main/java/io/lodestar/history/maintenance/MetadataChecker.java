package io.lodestar.history.maintenance;

import io.lodestar.history.iceberg.IcebergVerifier;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.IcebergState;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads all metadata that a head references, and bypasses the cache. Blocks. */
public final class MetadataChecker {
  private final TableStore store;
  private final Head head;
  private final IcebergVerifier iceberg;
  private final SortedMap<String, RuntimeException> failures = new TreeMap<>();

  private MetadataChecker(TableStore store, Head head) {
    this.store = store.withPrivateCache(0);
    this.head = head;
    iceberg = new IcebergVerifier(store);
  }

  /** Returns the failure of each missing or damaged object, by name. Throws during an outage. */
  public static SortedMap<String, RuntimeException> findDamage(TableStore store, Head head) {
    var checker = new MetadataChecker(store, head);
    head.segments()
        .forEach(
            segment -> checker.checkObject(segment.index(), () -> checker.checkSegment(segment)));
    head.basePages()
        .forEach(
            (number, page) ->
                checker.checkObject(page.name(), () -> checker.checkPage(number, page)));
    Arrays.stream(TableKind.values()).forEach(checker::checkIcebergTable);
    return checker.failures;
  }

  private void checkSegment(Segment segment) {
    List<ChangelogFile> files = store.readIndex(segment).getFiles();
    checkObject(
        segment.manifest().name(),
        () -> iceberg.verifyChangelogManifest(segment.manifest(), files));
  }

  private void checkPage(int number, BasePage.Reference page) {
    List<Base> bases = store.readBasePage(head, number).bases();
    Map<Integer, Base> newestBases = new TreeMap<>();
    bases.forEach(base -> newestBases.put(base.bucket(), base));
    checkBaseManifest(page.manifest(), TableKind.SNAPSHOT, List.copyOf(newestBases.values()));
    checkBaseManifest(page.allBasesManifest(), TableKind.BASES, bases);
  }

  private void checkBaseManifest(@Nullable Manifest manifest, TableKind kind, List<Base> bases) {
    if (manifest != null && !head.needsIcebergUpgrade()) {
      checkObject(manifest.name(), () -> iceberg.verifyBaseManifest(manifest, kind, bases));
    }
  }

  private void checkIcebergTable(TableKind kind) {
    IcebergState state = kind.getState(head);
    String metadataFile = state.metadataFile();
    if (metadataFile != null) {
      checkObject(metadataFile, () -> iceberg.verifyMetadataFile(metadataFile));
    }
    if (!state.snapshots().isEmpty()) {
      String manifestList = state.snapshots().getLast().manifestList();
      checkObject(manifestList, () -> iceberg.verifyManifestList(manifestList, kind, head));
    }
  }

  private void checkObject(String name, Runnable check) {
    try {
      check.run();
    } catch (RuntimeException e) {
      DamagedObjects.throwUnlessDamage(store, e);
      failures.put(name, e);
    }
  }
}
