package io.lodestar.history.blob;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.parquet.RangeSource;
import io.lodestar.storage.disk.FileDeleter;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.iceberg.io.DelegateFileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.RangeReadable;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects under one location, addressed by relative name. An object appears whole or not at
 * all, and is durable once its write returns. Methods are thread-safe, block, and throw unchecked
 * exceptions.
 */
public final class BlobStore implements AutoCloseable {
  /** Turns an object's location into one that a client without credentials can read. */
  public interface Signer extends AutoCloseable {
    Signer NONE = (location, lifetime) -> location;

    String signLocation(String location, Duration lifetime);

    @Override
    default void close() {}
  }

  static final int MAX_CONCURRENT_CALL_COUNT = 48;

  private static final ScopedValue<Boolean> FORBIDS_OVERLAP = ScopedValue.newInstance();

  private final DelegateFileIO io;
  private final String root;
  private final Signer signer;
  private final @Nullable Executor readExecutor;
  private final @Nullable Executor metadataExecutor;
  private final @Nullable StoreIdentity identity;
  private final boolean checksAfterWrites;

  /** Takes ownership of {@code io}, whose input streams must be {@link RangeReadable}. */
  public BlobStore(DelegateFileIO io, String root, Signer signer) {
    this(io, root, signer, null, null);
  }

  /**
   * With a {@code readExecutor}, readers of history keep several requests in flight. Planning does
   * so with a {@code metadataExecutor}, where it waits behind no data.
   */
  BlobStore(
      DelegateFileIO io,
      String root,
      Signer signer,
      @Nullable Executor readExecutor,
      @Nullable Executor metadataExecutor) {
    this(io, root, signer, readExecutor, metadataExecutor, null, /* checksAfterWrites= */ true);
  }

  private BlobStore(
      DelegateFileIO io,
      String root,
      Signer signer,
      @Nullable Executor readExecutor,
      @Nullable Executor metadataExecutor,
      @Nullable StoreIdentity identity,
      boolean checksAfterWrites) {
    this.checksAfterWrites = checksAfterWrites;
    this.metadataExecutor = metadataExecutor;
    this.identity = identity;
    this.readExecutor = readExecutor;
    this.io = io;
    this.root = root.replaceAll("/+$", "");
    this.signer = signer;
  }

  /** Opens {@code s3://BUCKET/PREFIX}, or a directory, which is created if it is missing. */
  public static BlobStore open(String location, S3Options s3Options) {
    return open(location, s3Options, /* createsDirectory= */ true, /* deleter= */ null);
  }

  /** Without {@code createsDirectory}, a missing directory is an outage, and fails each access. */
  public static BlobStore open(
      String location,
      S3Options s3Options,
      boolean createsDirectory,
      @Nullable FileDeleter deleter) {
    if (location.startsWith("s3://")) {
      return S3BlobStores.open(location, s3Options);
    }
    checkArgument(
        !location.isEmpty() && !location.contains("://"),
        "invalid blob location '%s'; expected s3://BUCKET/PREFIX or a directory",
        location);
    return openDirectory(Path.of(location), createsDirectory, deleter);
  }

  public static BlobStore openDirectory(Path directory) {
    return openDirectory(directory, /* createsDirectory= */ true, /* deleter= */ null);
  }

  private static BlobStore openDirectory(
      Path directory, boolean createsDirectory, @Nullable FileDeleter deleter) {
    Path root = directory.toAbsolutePath().normalize();
    var io = new LocalFileIO(root, deleter);
    if (createsDirectory) {
      io.createRoot();
    }
    return new BlobStore(io, root.toString(), Signer.NONE);
  }

  /**
   * Returns a view of this store that is down while it lacks the {@link StoreIdentity} of {@code
   * clusterId} or the required {@link StoreGeneration}: every write, deletion, listing and lookup
   * of a missing object then fails. A read that succeeds needs no check, because names are unique
   * and objects immutable.
   */
  public BlobStore requireIdentity(UUID clusterId) {
    return new BlobStore(
        io,
        root,
        signer,
        readExecutor,
        metadataExecutor,
        new StoreIdentity(this, clusterId),
        /* checksAfterWrites= */ true);
  }

  /**
   * Returns a view whose writes are not followed by a check of the identity, for a caller that
   * afterwards looks for all its objects with {@link #checkExistence}.
   */
  public BlobStore deferWriteChecks() {
    return new BlobStore(
        io, root, signer, readExecutor, metadataExecutor, identity, /* checksAfterWrites= */ false);
  }

  /**
   * Returns whether the store keeps versions of the existing object {@code name} when it is
   * deleted.
   */
  public boolean isVersioned(String name) {
    return io instanceof S3ObjectIO objects && objects.hasVersionId(getLocation(name));
  }

  /** Returns the requests so far, or nothing for a directory. */
  public List<RequestCount> listRequestCounts() {
    return io instanceof S3ObjectIO objects ? objects.listRequestCounts() : List.of();
  }

  /** Returns the generations of a result of {@link #requireIdentity}. */
  public StoreGenerations getGenerations() {
    return requireNonNull(identity).getGenerations();
  }

  /** Throws if this view requires an identity, and the store is unreachable or lacks it. */
  public void checkIdentity() {
    if (identity != null) {
      identity.verifyStore();
    }
  }

  /** A volume can be mounted during a request. An S3 location cannot, which saves a round trip. */
  void checkIdentityBeforeRequest() {
    if (identity != null && !(root.startsWith("s3://") && identity.isVerified())) {
      identity.verifyStore();
    }
  }

  void checkIdentityAfterWrite() {
    if (checksAfterWrites) {
      checkIdentity();
    }
  }

  /** Returns the underlying access, which checks no identity. */
  public FileIO getFileIO() {
    return io;
  }

  /** Returns the absolute location of {@code name}, as Iceberg metadata records it. */
  public String getLocation(String name) {
    return root + "/" + name;
  }

  /** Returns a path or URL at which a client can read {@code name} for {@code lifetime}. */
  public String signLocation(String name, Duration lifetime) {
    return signer.signLocation(getLocation(name), lifetime);
  }

  /** Starts an object, which appears when the stream is closed. */
  public PositionOutputStream create(String name) {
    return newOutputFile(name).createOrOverwrite();
  }

  /** Returns {@code name} as a destination for Iceberg's writers. */
  public OutputFile newOutputFile(String name) {
    return new VerifiedOutputFile(io.newOutputFile(getLocation(name)), this);
  }

  public void write(String name, byte[] content) {
    try {
      // Not closed after a failure, because closing an S3 stream would upload the partial content.
      OutputStream output = create(name);
      output.write(content);
      output.close();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + getLocation(name), e);
    }
  }

  public byte[] read(String name) {
    try (InputStream input = openStream(name)) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + getLocation(name), e);
    } catch (UncheckedIOException e) {
      // A wrong store explains a missing object.
      checkIdentity();
      throw e;
    }
  }

  public void readRange(String name, long position, byte[] array, int offset, int length) {
    try (SeekableInputStream input = openStream(name)) {
      ((RangeReadable) input).readFully(position, array, offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot read " + length + " bytes at " + position + " of " + getLocation(name), e);
    }
  }

  /** Returns {@code name} as a source for the readers of Parquet files. */
  public RangeSource openSource(String name) {
    return RangeSource.withExecutor(
        (position, array, offset, length) -> {
          try {
            readRange(name, position, array, offset, length);
          } catch (UncheckedIOException e) {
            checkLength(name, position + length);
            throw e;
          }
        },
        FORBIDS_OVERLAP.isBound() ? null : readExecutor);
  }

  public boolean exists(String name) {
    checkIdentityBeforeRequest();
    boolean exists = io.newInputFile(getLocation(name)).exists();
    if (!exists) {
      checkIdentity();
    }
    return exists;
  }

  /** Returns whether {@code name} exists and has exactly {@code length} bytes. */
  public boolean hasObject(String name, long length) {
    checkIdentityBeforeRequest();
    try {
      if (io.newInputFile(getLocation(name)).getLength() == length) {
        return true;
      }
    } catch (UncheckedIOException e) {
      if (!(e.getCause() instanceof FileNotFoundException)) {
        throw e;
      }
    }
    checkIdentity();
    return false;
  }

  /**
   * Like {@link #exists} for each of {@code names}, in the time of one request if calls overlap.
   */
  public List<Boolean> checkExistence(List<String> names) {
    if (metadataExecutor == null) {
      return names.stream().map(this::exists).toList();
    }
    checkIdentityBeforeRequest();
    List<Supplier<Boolean>> calls = new ArrayList<>();
    names.forEach(name -> calls.add(() -> io.newInputFile(getLocation(name)).exists()));
    // A remote store cannot be replaced between two requests, so their order does not matter.
    calls.add(
        () -> {
          checkIdentity();
          return true;
        });
    return callAll(calls).subList(0, names.size());
  }

  /**
   * Runs {@code task}, whose requests then follow each other on its own thread. A shared thread
   * that it started would keep its priority, and later serve plans.
   */
  public static void runWithoutOverlap(Runnable task) {
    ScopedValue.where(FORBIDS_OVERLAP, true).run(task);
  }

  /** Returns how many of {@link #callAll}'s calls overlap: 1 if requests have little latency. */
  public int getMaxConcurrentCalls() {
    return metadataExecutor == null || FORBIDS_OVERLAP.isBound() ? 1 : MAX_CONCURRENT_CALL_COUNT;
  }

  /** Returns the results of {@code calls}, which read this store and do not call this method. */
  @CanIgnoreReturnValue
  public <T> List<T> callAll(List<? extends Supplier<T>> calls) {
    Executor executor = metadataExecutor;
    if (executor == null || calls.size() == 1 || FORBIDS_OVERLAP.isBound()) {
      return calls.stream().<T>map(Supplier::get).toList();
    }
    List<CompletableFuture<T>> results =
        calls.stream().map(call -> CompletableFuture.supplyAsync(call, executor)).toList();
    try {
      return results.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  /** Returns the names below {@code directory}, at any depth. Recent objects may be missing. */
  public Iterable<String> list(String directory) {
    checkIdentityBeforeRequest();
    Iterable<FileInfo> files = io.listPrefix(getLocation(directory) + "/");
    checkIdentity();
    return Iterables.transform(files, file -> file.location().substring(root.length() + 1));
  }

  /** Deletes those of {@code names} that exist. */
  public void delete(List<String> names) {
    if (!names.isEmpty()) {
      checkIdentity();
      io.deleteFiles(Lists.transform(names, this::getLocation));
      checkIdentity();
    }
  }

  public void deleteDirectory(String directory) {
    checkIdentity();
    io.deletePrefix(getLocation(directory) + "/");
    checkIdentity();
  }

  @Override
  public void close() {
    signer.close();
    io.close();
  }

  @Override
  public String toString() {
    return root;
  }

  private SeekableInputStream openStream(String name) {
    return io.newInputFile(getLocation(name)).newStream();
  }

  /** Tells a missing or truncated object from a failure of the store, which is unchecked. */
  private void checkLength(String name, long minLength) throws IOException {
    if (!exists(name)) {
      throw new FileNotFoundException(getLocation(name));
    }
    if (io.newInputFile(getLocation(name)).getLength() < minLength) {
      throw new EOFException(getLocation(name));
    }
  }
}
