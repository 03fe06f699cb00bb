package io.lodestar.history.blob;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes and checks the {@link StoreGeneration}s of one cluster. Thread-safe and blocking. */
public final class StoreGenerations {
  /** A node that knows one of this many newest generations finds it without a listing. */
  private static final int RETAINED_COUNT = 32;

  private final BlobStore blobs;
  private final String directory;
  private volatile @Nullable StoreGeneration required;

  /** The result of the last listing, which saves the next one. */
  private volatile @Nullable StoreGeneration newestListed;

  /** {@code blobs} must not be a result of {@link BlobStore#requireIdentity}. */
  StoreGenerations(BlobStore blobs, UUID clusterId) {
    this.blobs = blobs;
    directory = "clusters/" + clusterId + "/generations";
  }

  /**
   * Makes the store count as down while it lacks {@code generation}, which the controller has
   * committed. Does no I/O.
   */
  public synchronized void requireGeneration(@Nullable StoreGeneration generation) {
    StoreGeneration previous = required;
    if (generation != null && (previous == null || generation.number() >= previous.number())) {
      required = generation;
    }
  }

  /** Writes the successor of the required generation, or throws if the store is outdated. */
  public StoreGeneration writeSuccessor(long token) {
    verifyStore();
    StoreGeneration previous = required;
    if (previous == null || !hasGeneration(previous)) {
      // After a forced recovery, the store can be ahead of the controller.
      previous = findNewerGeneration(previous).orElse(previous);
    }
    var successor = new StoreGeneration(previous == null ? 1 : previous.number() + 1, token);
    blobs.write(successor.formatName(directory), new byte[0]);
    if (previous != null && !hasGeneration(previous)) {
      // The volume was replaced before the write, and the successor would make it look current.
      deleteGeneration(successor);
      throw newOutdatedException(previous);
    }
    return successor;
  }

  public boolean hasGeneration(StoreGeneration generation) {
    return blobs.exists(generation.formatName(directory));
  }

  /** Deletes a {@code generation} that was never proposed to the controller. */
  public void deleteGeneration(StoreGeneration generation) {
    blobs.delete(List.of(generation.formatName(directory)));
  }

  /**
   * Deletes the generations well below {@code committed}, once in {@link #RETAINED_COUNT} calls.
   */
  public void deleteOldGenerations(StoreGeneration committed) {
    if (committed.number() % RETAINED_COUNT == 0) {
      blobs.delete(
          listGenerations()
              .filter(generation -> generation.number() <= committed.number() - RETAINED_COUNT)
              .map(generation -> generation.formatName(directory))
              .toList());
    }
  }

  /** Returns whether one request shows that the store is current. */
  boolean hasKnownGeneration() {
    StoreGeneration expected = required;
    StoreGeneration listed = newestListed;
    return expected != null
        && hasGeneration(listed != null && listed.number() > expected.number() ? listed : expected);
  }

  /** Throws {@link UncheckedIOException} if the store is older than the required generation. */
  void verifyStore() {
    StoreGeneration expected = required;
    if (expected != null && !hasGeneration(expected)) {
      newestListed =
          findNewerGeneration(expected).orElseThrow(() -> newOutdatedException(expected));
    }
  }

  private Optional<StoreGeneration> findNewerGeneration(@Nullable StoreGeneration known) {
    return listGenerations()
        .filter(generation -> known == null || generation.number() > known.number())
        .max(Comparator.comparingLong(StoreGeneration::number));
  }

  private Stream<StoreGeneration> listGenerations() {
    return Streams.stream(blobs.list(directory))
        .flatMap(name -> StoreGeneration.parseName(name).stream());
  }

  private UncheckedIOException newOutdatedException(StoreGeneration missing) {
    String message =
        "%s is an outdated copy of this cluster's blob store: it lacks %s; check blob.location and that the current volume is mounted"
            .formatted(blobs, missing.formatName(directory));
    return new UncheckedIOException(message, new IOException(message));
  }
}
