package io.lodestar.history.maintenance;

import com.google.common.base.Throwables;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.parquet.LostBaseException;
import io.lodestar.parquet.UnreadableFileException;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.exceptions.NotFoundException;

/** Tells a missing or damaged object from a failure of the blob store or of a node. */
public final class DamagedObjects {
  private DamagedObjects() {}

  /** Returns whether {@code failure} will recur until an object is replaced. */
  public static boolean isDamage(Throwable failure) {
    return switch (failure) {
      case UnreadableFileException _,
          LostBaseException _,
          MalformedDataException _,
          NotFoundException _ ->
          true;
      case UncheckedIOException _ ->
          switch (Throwables.getRootCause(failure)) {
            // The JDK reports every failed open this way, and appends the reason in parentheses.
            case FileNotFoundException e ->
                !String.valueOf(e.getMessage()).matches(".* \\((?!No such file).*\\)");
            case NoSuchFileException _, EOFException _ -> true;
            default -> false;
          };
      default -> false;
    };
  }

  /** Returns the result of {@code read}, or nothing if its object is missing or damaged. */
  public static <T> Optional<T> readIfIntact(TableStore store, Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (RuntimeException e) {
      throwUnlessDamage(store, e);
      return Optional.empty();
    }
  }

  static void throwUnlessDamage(TableStore store, RuntimeException failure) {
    if (!isDamage(failure)) {
      throw failure;
    }
    // An empty mount point or an outdated copy lacks objects too.
    store.getBlobStore().checkIdentity();
  }
}
