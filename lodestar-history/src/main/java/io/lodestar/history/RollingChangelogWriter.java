package io.lodestar.history;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.parquet.ChangeSink;
import io.lodestar.parquet.EncodedChanges;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Writes changes to one changelog file, and to another whenever the last is full. Blocks. */
final class RollingChangelogWriter implements ChangeSink, AutoCloseable {
  private final Schema schema;
  private final Supplier<ChangelogFileWriter> writerFactory;
  private final List<ChangelogFile> files = new ArrayList<>();
  private ChangelogFileWriter writer;

  RollingChangelogWriter(Schema schema, Supplier<ChangelogFileWriter> writerFactory) {
    this.schema = schema;
    this.writerFactory = writerFactory;
    writer = writerFactory.get();
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public void append(ChangeBatch batch) throws IOException {
    rollFileIfFull();
    writer.append(batch);
  }

  @Override
  public void append(EncodedChanges changes) throws IOException {
    rollFileIfFull();
    writer.append(changes);
  }

  /** Makes the last file durable, and describes all of them. */
  List<ChangelogFile> finish() throws IOException {
    files.add(writer.finish());
    return files;
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  private void rollFileIfFull() throws IOException {
    if (writer.isFull()) {
      files.add(writer.finish());
      writer = writerFactory.get();
    }
  }
}
