package io.lodestar.server.stream;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.server.controller.ControllerContext;
import io.lodestar.server.controller.ControllerModule;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The names that drops and renamings freed. A table that takes one again accepts no bare offsets.
 */
public final class DroppedNames implements ControllerModule {
  /** Bounds the snapshot. From this count on, every name counts as dropped. */
  private static final int MAX_NAME_COUNT = 50_000;

  private static final int FORMAT_VERSION = 1;

  private final SortedSet<String> names = new TreeSet<>();

  @Override
  public String getName() {
    return "droppedNames";
  }

  @Override
  public void start(ControllerContext context) {}

  @Override
  public Object applyCommand(byte[] command) {
    throw new IllegalStateException("module '" + getName() + "' has no command");
  }

  @Override
  public void onMetadataChanged(ClusterMetadata previous, ClusterMetadata current) {
    for (TableMetadata table : current.tables().values()) {
      if (table.isDropped() && names.size() < MAX_NAME_COUNT) {
        names.add(table.info().name());
      }
      TableMetadata before = previous.tables().get(table.info().id());
      if (before != null
          && !before.info().name().equals(table.info().name())
          && names.size() < MAX_NAME_COUNT) {
        names.add(before.info().name());
      }
    }
  }

  @Override
  public boolean wasTableDropped(String name) {
    return names.size() == MAX_NAME_COUNT || names.contains(name);
  }

  @Override
  public byte[] createSnapshot() {
    var output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    names.forEach(output::writeString);
    return output.toByteArray();
  }

  @Override
  public void installSnapshot(byte[] snapshot) {
    var input = new ByteReader(snapshot);
    int version = input.readByte();
    checkState(
        version == FORMAT_VERSION,
        "the dropped names have format version %s; expected %s",
        version,
        FORMAT_VERSION);
    names.clear();
    while (input.hasRemaining()) {
      names.add(input.readString());
    }
  }
}
