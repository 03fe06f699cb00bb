package io.lodestar.history.maintenance;

import com.google.common.collect.Streams;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.PartialHeads;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds substitutes for a lost head or base page in commits that are not collected yet. Blocks. */
public final class EarlierCommits {
  private final TableStore store;
  private final long endSequence;

  /** Searches the commits below {@code endSequence}. */
  public EarlierCommits(TableStore store, long endSequence) {
    this.store = store.withPrivateCache(0);
    this.endSequence = endSequence;
  }

  /**
   * Returns the newest head whose objects all exist. It borrows no files, since their pins may have
   * ended.
   */
  public Optional<Head> findIntactHead() {
    Map<String, Boolean> existence = new HashMap<>();
    return streamCommits()
        .filter(
            commit ->
                commit.head().countBorrowedBytes() == 0
                    && !PartialHeads.isPartial(commit.head(), null))
        .filter(
            commit ->
                DamagedObjects.readIfIntact(store, () -> hasAllObjects(commit, existence))
                    .orElse(false))
        .map(Commit::head)
        .findFirst();
  }

  /** Returns the intact versions of base page {@code pageNumber}, newest first. Lazy. */
  Stream<BasePage> streamBasePages(int pageNumber) {
    return streamCommits()
        .flatMap(
            commit ->
                DamagedObjects.readIfIntact(
                    store, () -> store.readBasePage(commit.head(), pageNumber))
                    .stream());
  }

  /**
   * Returns the intact versions of all base pages, newest first, also those without a marker. A
   * backup has only the newest marker.
   */
  Stream<BasePage> streamStoredBasePages() {
    return Streams.stream(store.listAll())
        .filter(name -> name.endsWith(".bases") && ObjectNames.parseStamp(name) < endSequence)
        .sorted(Comparator.reverseOrder())
        .flatMap(
            name ->
                DamagedObjects.readIfIntact(store, () -> store.readDocument(name, BasePage.class))
                    .stream());
  }

  boolean hasOwnFiles(Base base) {
    return base.countBorrowedBytes() == 0
        && base.files().stream().allMatch(file -> hasObject(file.name()));
  }

  private boolean hasAllObjects(Commit commit, Map<String, Boolean> existence) {
    List<String> names = new ArrayList<>();
    store.forEachReachable(commit.headName(), names::add);
    return names.stream().allMatch(name -> existence.computeIfAbsent(name, this::hasObject));
  }

  private boolean hasObject(String name) {
    return store.getBlobStore().exists(store.getBlobName(name));
  }

  /** Newest first. */
  private Stream<Commit> streamCommits() {
    return store.listMarkerSequences().stream()
        .filter(sequence -> sequence < endSequence)
        .flatMap(
            sequence -> DamagedObjects.readIfIntact(store, () -> readCommit(sequence)).stream());
  }

  private Commit readCommit(long sequence) {
    String name = store.readMarker(sequence).head();
    return new Commit(name, store.readHead(name));
  }
}
