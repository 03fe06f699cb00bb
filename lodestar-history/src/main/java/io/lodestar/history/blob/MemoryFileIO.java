package io.lodestar.history.blob;

import io.lodestar.core.bytes.ByteWriter;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.PositionOutputStream;

/** Keeps objects in memory and fails requests on demand, for simulations and tests. */
public final class MemoryFileIO extends SimpleFileIO {
  /** A point at which a request can fail. */
  public enum Operation {
    READ,
    LIST,
    WRITE,
    /** The object is stored, and the writer has not learned it yet. */
    WRITE_RESPONSE,
    DELETE
  }

  /** Decides which requests fail. */
  public interface FaultInjector {
    FaultInjector NONE = (operation, location) -> false;

    boolean shouldFail(Operation operation, String location);
  }

  private static final long serialVersionUID = 1L;
  public static final String ROOT = "memory://blob";

  private final ConcurrentSkipListMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private transient volatile FaultInjector faultInjector = FaultInjector.NONE;

  /** Returns a store over these objects. Closing it keeps them. */
  public BlobStore openStore() {
    return new BlobStore(this, ROOT, BlobStore.Signer.NONE);
  }

  /** Returns a store that overlaps its requests on {@code executor}, as a remote one does. */
  public BlobStore openRemoteStore(Executor executor) {
    return new BlobStore(this, ROOT, BlobStore.Signer.NONE, executor, executor);
  }

  public void setFaultInjector(FaultInjector newInjector) {
    faultInjector = newInjector;
  }

  /** Returns a live view of the objects by location, which injects no faults. */
  public SortedMap<String, byte[]> getObjects() {
    return objects;
  }

  @Override
  long findLength(String location) {
    injectFault(Operation.READ, location);
    byte[] content = objects.get(location);
    return content == null ? MISSING : content.length;
  }

  @Override
  int readAt(String location, long position, byte[] array, int offset, int length)
      throws IOException {
    injectFault(Operation.READ, location);
    byte[] content = objects.get(location);
    if (content == null) {
      throw new FileNotFoundException(location);
    }
    if (position >= content.length) {
      return -1;
    }
    int count = (int) Math.min(length, content.length - position);
    System.arraycopy(content, (int) position, array, offset, count);
    return count;
  }

  @Override
  PositionOutputStream createObject(String location) {
    return new PositionOutputStream() {
      private final ByteWriter content = new ByteWriter();
      private boolean closed;

      @Override
      public long getPos() {
        return content.getLength();
      }

      @Override
      public void write(int value) {
        content.writeByte(value);
      }

      @Override
      public void write(byte[] array, int offset, int length) {
        content.writeBytes(array, offset, length);
      }

      @Override
      public void close() {
        if (!closed) {
          closed = true;
          injectFault(Operation.WRITE, location);
          objects.put(location, content.toByteArray());
          injectFault(Operation.WRITE_RESPONSE, location);
        }
      }
    };
  }

  @Override
  public void deleteFile(String location) {
    injectFault(Operation.DELETE, location);
    objects.remove(location);
  }

  @Override
  public Iterable<FileInfo> listPrefix(String prefix) {
    injectFault(Operation.LIST, prefix);
    return objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
        .map(object -> new FileInfo(object.getKey(), object.getValue().length, 0))
        .toList();
  }

  @Override
  public void deletePrefix(String prefix) {
    listPrefix(prefix).forEach(file -> deleteFile(file.location()));
  }

  private void injectFault(Operation operation, String location) {
    if (faultInjector.shouldFail(operation, location)) {
      throw new UncheckedIOException(
          new IOException("injected " + operation + " failure on " + location));
    }
  }
}
