package io.lodestar.history.metadata;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.rpc.Json;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.parquet.FileOpener;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.FileVerifier;
import io.lodestar.parquet.RangeSource;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes the objects in one table's directory, by relative name. Thread-safe and
 * blocking. Objects are immutable, so cached ones never go stale.
 */
public class TableStore {
  /** A decoded object and its approximate size in memory. */
  record CachedObject(Object value, int memoryBytes) {}

  private static final Logger LOG = LoggerFactory.getLogger(TableStore.class);
  private static final int FORMAT_VERSION = 5;
  public static final String TABLE_DIRECTORY = "tables";
  private static final String FENCE_NAME = "fence";

  private static final int MAX_SMALL_FILE_BYTES = 1 << 20;

  /** Bounds what one search for the newest marker adds to the load of a throttled store. */
  private static final int MAX_PROBE_COUNT = 15;

  private final BlobStore blobs;
  private final Cache<String, CachedObject> cache;
  private final String directory;
  private final UUID tableUuid;
  private final DamageListener damageListener;

  TableStore(
      BlobStore blobs,
      Cache<String, CachedObject> cache,
      UUID tableUuid,
      DamageListener damageListener) {
    this.tableUuid = tableUuid;
    this.damageListener = damageListener;
    this.blobs = blobs;
    this.cache = cache;
    directory = TABLE_DIRECTORY + "/" + tableUuid;
  }

  /** Shares the blob store, the cache and the listener of {@code original}. */
  protected TableStore(TableStore original) {
    this(original.blobs, original.cache, original.tableUuid, original.damageListener);
  }

  /** Returns this store with an empty cache of its own, which holds up to {@code cacheBytes}. */
  public TableStore withPrivateCache(long cacheBytes) {
    return new HistoryStore(blobs, cacheBytes, damageListener).getTable(tableUuid);
  }

  /** See {@link BlobStore#deferWriteChecks}. */
  public TableStore deferWriteChecks() {
    return new TableStore(blobs.deferWriteChecks(), cache, tableUuid, damageListener);
  }

  public BlobStore getBlobStore() {
    return blobs;
  }

  /** Returns the table's directory, relative to the blob store. */
  public String getDirectory() {
    return directory;
  }

  /** Returns the name of an object that this table owns or borrows, relative to the blob store. */
  public String getBlobName(String name) {
    return ObjectNames.isBorrowed(name)
        ? TABLE_DIRECTORY + name.substring(name.indexOf('/'))
        : directory + "/" + name;
  }

  public String getLocation(String name) {
    return blobs.getLocation(getBlobName(name));
  }

  /** Returns an opener for the results of {@link #getLocation}. */
  public FileOpener createOpener() {
    int prefixLength = blobs.getLocation("").length();
    return (location, _) -> blobs.openSource(location.substring(prefixLength));
  }

  /** Returns the files of a base of {@code bucket} as slices, for {@link #createOpener}. */
  public List<FileSlice> getSlices(int bucket, List<Base.BaseFile> files) {
    return files.stream()
        .map(
            file ->
                new FileSlice(
                    getLocation(file.name()),
                    file.length(),
                    bucket,
                    file.startOffset(),
                    file.endOffset()))
        .toList();
  }

  /** Returns the first range of {@code file} as a slice, for {@link #createOpener}. */
  public FileSlice getFirstSlice(ChangelogFile file) {
    FileRange first = file.ranges().getFirst();
    return new FileSlice(
        getLocation(file.name()),
        file.length(),
        first.bucket(),
        first.startOffset(),
        first.endOffset());
  }

  /** Uploads {@code file} and reads it back. */
  public void writeFile(ChangelogFile file, byte[] content) throws IOException {
    blobs.write(getBlobName(file.name()), content);
    verifyFile(file);
  }

  /** Reads all of {@code file}, and throws {@code UnreadableFileException} unless it is intact. */
  public void verifyFile(ChangelogFile file) throws IOException {
    FileOpener opener = createOpener();
    FileVerifier.verifyFile(
        file.length() > MAX_SMALL_FILE_BYTES
            ? opener
            : (location, length) -> {
              // One request instead of three.
              byte[] content = new byte[(int) length];
              try (RangeSource source = opener.open(location, length)) {
                source.readFully(0, content, 0, content.length);
              }
              return RangeSource.wrap(content);
            },
        getFirstSlice(file));
  }

  /** Returns the keys of {@code lengthsByName} that the store lacks, or has with another length. */
  public List<String> findMissingFiles(Map<String, Long> lengthsByName) {
    List<Supplier<Optional<String>>> calls = new ArrayList<>();
    lengthsByName.forEach(
        (name, length) ->
            calls.add(
                () ->
                    blobs.hasObject(getBlobName(name), length)
                        ? Optional.empty()
                        : Optional.of(name)));
    // Plans share the executor, and must not queue behind thousands of requests.
    return Lists.partition(calls, blobs.getMaxConcurrentCalls()).stream()
        .flatMap(part -> blobs.callAll(part).stream())
        .flatMap(Optional::stream)
        .toList();
  }

  /** Asks for the repair of one base of each of some buckets, by its end offset. */
  public void reportUnreadableBases(SortedMap<Integer, Long> endOffsets) {
    damageListener.onUnreadableBases(tableUuid, endOffsets);
  }

  /** Asks for the repair of the table's own changelog file {@code name}. */
  public void reportUnreadableChangelogFile(String name) {
    damageListener.onUnreadableChangelogFile(tableUuid, name);
  }

  /** Asks for the repair of the table's metadata, if {@code failure} shows damage. */
  public void reportMetadataFailure(RuntimeException failure) {
    damageListener.onMetadataFailure(tableUuid, failure);
  }

  /** Uploads the range index or base page {@code name} again, if the cache has it. */
  public void rewriteFromCache(String name) {
    for (Class<?> type : List.of(SegmentIndex.class, BasePage.class)) {
      CachedObject cached = cache.getIfPresent(getCacheKey(name, type));
      if (cached != null && cached.value() instanceof SegmentIndex index) {
        blobs.write(getBlobName(name), index.getBytes());
      } else if (cached != null) {
        writeDocument(name, cached.value());
      }
    }
  }

  public Head readHead(String name) {
    return getCached(
        name,
        Head.class,
        () -> readDocument(name, Head.class),
        head -> 8192 + 190 * head.table().bucketCount() + 400 * head.segments().size());
  }

  /** Stores {@code head} under a new name, which it returns. */
  public String writeHead(Head head, ObjectNames names) {
    String name = names.newMetadataName("head");
    writeDocument(name, head);
    return name;
  }

  public BasePage readBasePage(Head head, int pageNumber) {
    BasePage.Reference reference = head.basePages().get(pageNumber);
    if (reference == null) {
      return BasePage.EMPTY;
    }
    return getCached(
        reference.name(),
        BasePage.class,
        () -> readDocument(reference.name(), BasePage.class),
        page -> page.bases().stream().mapToInt(base -> 100 + 150 * base.files().size()).sum());
  }

  /** Stores {@code page} under a new name, which it returns. */
  public String writeBasePage(BasePage page, ObjectNames names) {
    String name = names.newMetadataName("bases");
    writeDocument(name, page);
    return name;
  }

  /** Reads only the end frontier of {@code segment}, which is enough for a binary search. */
  public Frontier readFrontier(Segment segment) {
    return getCached(
        segment.index(),
        Frontier.class,
        () -> {
          byte[] prefix = new byte[segment.frontierLength()];
          blobs.readRange(getBlobName(segment.index()), 0, prefix, 0, prefix.length);
          return decodeIndex(segment, () -> SegmentIndex.decodeFrontier(prefix, prefix.length));
        },
        TableStore::estimateBytes);
  }

  /** Returns the end frontier of {@code segment} if that needs no request, else null. */
  public @Nullable Frontier findCachedFrontier(Segment segment) {
    CachedObject cached = cache.getIfPresent(getCacheKey(segment.index(), Frontier.class));
    return cached == null ? null : (Frontier) cached.value();
  }

  /** Returns the suffix of {@code segments} that has the changes from {@code offsets} on. */
  public List<Segment> findSegmentsAbove(List<Segment> segments, long[] offsets) {
    return segments.stream()
        .dropWhile(
            segment -> {
              long[] endOffsets = readFrontier(segment).offsets();
              return IntStream.range(0, offsets.length)
                  .allMatch(bucket -> endOffsets[bucket] <= offsets[bucket]);
            })
        .toList();
  }

  /** Returns the one of {@code segments} that has the table's own changelog file {@code name}. */
  public Optional<Segment> findSegmentOfFile(List<Segment> segments, String name) {
    long stamp = ObjectNames.parseStamp(name);
    return segments.stream()
        .filter(
            segment ->
                segment.manifest().sequence() >= stamp
                    && readIndex(segment).getFileNames().contains(name))
        .findFirst();
  }

  public Optional<ChangelogFile> findFile(Head head, String name) {
    return findSegmentOfFile(head.segments(), name).stream()
        .flatMap(segment -> readIndex(segment).getFiles().stream())
        .filter(file -> file.name().equals(name))
        .findAny();
  }

  public SegmentIndex readIndex(Segment segment) {
    return getCached(
        segment.index(),
        SegmentIndex.class,
        () -> {
          byte[] bytes = blobs.read(getBlobName(segment.index()));
          // A search that passes through this segment then needs no request.
          Frontier frontier =
              decodeIndex(
                  segment, () -> SegmentIndex.decodeFrontier(bytes, segment.frontierLength()));
          String key = getCacheKey(segment.index(), Frontier.class);
          cache.put(key, new CachedObject(frontier, 2 * key.length() + estimateBytes(frontier)));
          return decodeIndex(segment, bytes);
        },
        SegmentIndex::estimateMemoryBytes);
  }

  public boolean hasMarker(long sequence) {
    return blobs.exists(getBlobName(ObjectNames.getMarkerName(sequence)));
  }

  public Marker readMarker(long sequence) {
    String name = ObjectNames.getMarkerName(sequence);
    Marker marker = loadMetadata(() -> readDocument(name, Marker.class));
    checkState(
        marker.sequence() == sequence, "%s has sequence %s", getLocation(name), marker.sequence());
    return marker;
  }

  /** Stores {@code marker}. All writers of one sequence write the same content. */
  public void writeMarker(Marker marker) {
    writeDocument(ObjectNames.getMarkerName(marker.sequence()), marker);
  }

  /** Returns the sequence of the newest marker, or 0. */
  public long findLatestSequence() {
    List<Long> sequences =
        blobs.callAll(
            List.<Supplier<Long>>of(this::findNewestListedSequence, this::tryReadCollectionFence));
    long listedSequence = sequences.getFirst();
    long fence =
        sequences.getLast() < 0 && listedSequence == 0
            ? readCollectionFence()
            : sequences.getLast();
    // The listing may lack any marker, and a probe from below the fence stops at a collected one.
    // A backup or a purged table can have a fence without its marker.
    return probeLatestSequence(
        fence > listedSequence && hasMarker(fence) ? fence : listedSequence, 1);
  }

  /** Records that the markers below {@code fence} may be deleted, and that its own exists. */
  public void writeCollectionFence(long fence) {
    if (fence > tryReadCollectionFence()) {
      writeDocument(FENCE_NAME, fence);
    }
  }

  /** Like {@link #writeCollectionFence}, but returns false if the store refuses the write. */
  public boolean tryWriteCollectionFence(long fence) {
    try {
      writeCollectionFence(fence);
      return true;
    } catch (RuntimeException e) {
      LOG.warn("Cannot write {}: {}", getLocation(FENCE_NAME), e.toString());
      return false;
    }
  }

  /** Returns -1 after a failure, since the object may be replaced or purged during the read. */
  private long tryReadCollectionFence() {
    try {
      return readCollectionFence();
    } catch (RuntimeException _) {
      return -1;
    }
  }

  private long readCollectionFence() {
    // The listing or the deletion that accompanies this request checks the store's identity.
    return blobs.getFileIO().newInputFile(getLocation(FENCE_NAME)).exists()
        ? readDocument(FENCE_NAME, Long.class)
        : 0;
  }

  /** Returns the sequences of the markers, newest first. The listing may lack any of them. */
  public List<Long> listMarkerSequences() {
    return Streams.stream(list(ObjectNames.MARKER_DIRECTORY))
        .filter(name -> name.equals(ObjectNames.getMarkerName(ObjectNames.parseStamp(name))))
        .map(ObjectNames::parseStamp)
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  private long findNewestListedSequence() {
    return listMarkerSequences().stream().findFirst().orElse(0L);
  }

  /**
   * Returns the last sequence of the consecutive markers that follow {@code knownSequence}. If
   * requests overlap, the first round probes at doubling distances up to {@code expectedCount}, so
   * that it stays small however long the table was idle.
   */
  public long probeLatestSequence(long knownSequence, long expectedCount) {
    int maxProbeCount = Math.min(MAX_PROBE_COUNT, blobs.getMaxConcurrentCalls());
    long span = maxProbeCount == 1 ? 1 : expectedCount + 1;
    long present = knownSequence;
    long missing = Long.MAX_VALUE;
    while (missing > present + 1) {
      long start = present;
      boolean isBounded = missing != Long.MAX_VALUE;
      List<Long> probes =
          (isBounded
                  ? divideDistance(missing - start, maxProbeCount)
                  : listDoublingDistances(span, maxProbeCount))
              .mapToObj(distance -> start + distance)
              .toList();
      int lastPresent =
          blobs
              .checkExistence(
                  Lists.transform(probes, probe -> getBlobName(ObjectNames.getMarkerName(probe))))
              .lastIndexOf(true);
      present = lastPresent < 0 ? present : probes.get(lastPresent);
      missing = lastPresent + 1 < probes.size() ? probes.get(lastPresent + 1) : missing;
      span *= isBounded ? 1 : maxProbeCount + 1;
    }
    return present;
  }

  /** Returns at most {@code maxCount} evenly spaced values between 0 and {@code distance}. */
  private static LongStream divideDistance(long distance, int maxCount) {
    long count = Math.min(maxCount, distance - 1);
    return LongStream.rangeClosed(1, count).map(index -> index * distance / (count + 1));
  }

  /** Returns the highest {@code maxCount} of 1, 2, 4 and so on, and {@code span}. */
  private static LongStream listDoublingDistances(long span, int maxCount) {
    long[] distances =
        LongStream.concat(
                LongStream.iterate(1, distance -> distance < span, distance -> 2 * distance),
                LongStream.of(span))
            .toArray();
    return Arrays.stream(distances).skip(Math.max(0, distances.length - maxCount));
  }

  /** Returns the head of the newest marker, or null. Unlike a tracker, it notices a purge. */
  public @Nullable Head findLatestHead() {
    long sequence = findLatestSequence();
    return sequence == 0 ? null : readHead(readMarker(sequence).head());
  }

  /** Visits the name of every object that the head {@code headName} needs, except its marker. */
  public void forEachReachable(String headName, Consumer<String> visitor) {
    Head head = readHead(headName);
    visitor.accept(headName);
    head.listMetadataNames().forEach(visitor);
    // Bypasses the cache, whose entries serve plans.
    for (Segment segment : head.segments()) {
      loadMetadata(() -> loadIndex(segment)).getFileNames().forEach(visitor);
    }
    for (BasePage.Reference page : head.basePages().values()) {
      for (Base base : loadMetadata(() -> readDocument(page.name(), BasePage.class)).bases()) {
        base.files().forEach(file -> visitor.accept(file.name()));
      }
    }
  }

  /** Returns the names of all objects of the table but its collection fence. */
  public Iterable<String> listAll() {
    return Iterables.filter(
        toRelativeNames(blobs.list(directory)), name -> !name.equals(FENCE_NAME));
  }

  public void delete(List<String> names) {
    blobs.delete(Lists.transform(names, this::getBlobName));
  }

  private static int estimateBytes(Frontier frontier) {
    return 2 * Long.BYTES * frontier.offsets().length;
  }

  private SegmentIndex loadIndex(Segment segment) {
    return decodeIndex(segment, blobs.read(getBlobName(segment.index())));
  }

  private SegmentIndex decodeIndex(Segment segment, byte[] bytes) {
    return decodeIndex(segment, () -> SegmentIndex.decode(bytes, segment.frontierLength()));
  }

  private <T> T decodeIndex(Segment segment, Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (MalformedDataException e) {
      throw new MalformedDataException(
          getLocation(segment.index()) + " is damaged: " + e.getMessage(), e);
    }
  }

  private Iterable<String> list(String subdirectory) {
    return toRelativeNames(blobs.list(getBlobName(subdirectory)));
  }

  private Iterable<String> toRelativeNames(Iterable<String> blobNames) {
    return Iterables.transform(blobNames, name -> name.substring(directory.length() + 1));
  }

  private String getCacheKey(String name, Class<?> type) {
    return getBlobName(name) + "#" + type.getSimpleName();
  }

  private <T> T loadMetadata(Supplier<T> loader) {
    try {
      return loader.get();
    } catch (RuntimeException e) {
      reportMetadataFailure(e);
      throw e;
    }
  }

  private <T> T getCached(String name, Class<T> type, Supplier<T> loader, ToIntFunction<T> sizer) {
    String key = getCacheKey(name, type);
    try {
      CachedObject cached =
          cache.get(
              key,
              () -> {
                T value = loadMetadata(loader);
                return new CachedObject(value, 2 * key.length() + sizer.applyAsInt(value));
              });
      return type.cast(cached.value());
    } catch (ExecutionException | UncheckedExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  /** A document is a version byte, then JSON in gzip, which adds a checksum. */
  public void writeDocument(String name, Object document) {
    var bytes = new ByteArrayOutputStream();
    bytes.write(FORMAT_VERSION);
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(Json.encode(document));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    blobs.write(getBlobName(name), bytes.toByteArray());
  }

  public <T> T readDocument(String name, Class<T> type) {
    var bytes = new ByteArrayInputStream(blobs.read(getBlobName(name)));
    int version = bytes.read();
    if (version < 0) {
      throw new MalformedDataException(getLocation(name) + " is damaged: it is empty");
    }
    T document;
    try (var gzip = new GZIPInputStream(bytes)) {
      document = Json.decode(gzip.readAllBytes(), type);
    } catch (MalformedDataException e) {
      // The checksum has matched. A repair must not take this for damage, and replace the document.
      throw Json.isUnknownField(e)
          ? new IllegalStateException(
              getLocation(name) + " was written by a later release: " + e.getMessage(), e)
          : e;
    } catch (IOException e) {
      throw new MalformedDataException(
          getLocation(name)
              + " is damaged: "
              + (e instanceof EOFException ? "it is truncated" : e.getMessage()),
          e);
    }
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          getLocation(name) + " has format version " + version + "; expected 1.." + FORMAT_VERSION);
    }
    return document;
  }
}
