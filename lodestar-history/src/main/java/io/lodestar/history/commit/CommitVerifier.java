package io.lodestar.history.commit;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import java.util.List;
import java.util.stream.Stream;

/**
 * Looks for the objects of a commit in the controller's store, before their publication lets WAL
 * and other files be deleted. The writer of a data file has read it back and its name is unique, so
 * its length is evidence enough here. Blocks.
 */
public final class CommitVerifier {
  private CommitVerifier() {}

  /**
   * Throws {@link MissingFileException} unless {@code store} has the files that {@code update}
   * adds.
   */
  public static void verifyFiles(TableStore store, HistoryUpdate update) {
    List<String> missing =
        store.findMissingFiles(
            Maps.filterKeys(update.getNewFileLengths(), name -> !ObjectNames.isBorrowed(name)));
    if (!missing.isEmpty()) {
      throw new MissingFileException(store.getLocation(missing.getFirst()));
    }
  }

  /** Throws unless {@code store} has the metadata that {@code commit} wrote. */
  public static void verifyMetadata(TableStore store, Commit commit) {
    List<String> names =
        Stream.concat(Stream.of(commit.headName()), commit.head().listMetadataNames().stream())
            .filter(name -> ObjectNames.parseStamp(name) == commit.head().sequence())
            .toList();
    int missingIndex =
        store
            .getBlobStore()
            .checkExistence(Lists.transform(names, store::getBlobName))
            .indexOf(false);
    if (missingIndex >= 0) {
      throw new IllegalStateException(
          store.getLocation(names.get(missingIndex)) + " is missing after its upload");
    }
  }

  /**
   * Throws unless {@code store} has the cached {@code parent}. A marker that alone is lost is
   * written again.
   */
  public static void verifyParent(TableStore store, Commit parent) {
    long sequence = parent.head().sequence();
    if (sequence > 0 && !store.hasMarker(sequence)) {
      verifyMetadata(store, parent);
      store.writeMarker(parent.createMarker());
    }
  }
}
