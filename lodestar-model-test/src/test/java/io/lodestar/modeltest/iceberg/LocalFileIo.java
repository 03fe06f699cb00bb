package io.lodestar.modeltest.iceberg;

import org.apache.iceberg.Files;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Reads local files for Iceberg, whose default for them needs a Hadoop runtime. */
public final class LocalFileIo implements FileIO {
  @Override
  public InputFile newInputFile(String location) {
    return Files.localInput(location);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    throw new UnsupportedOperationException("a reader tried to write " + location);
  }

  @Override
  public void deleteFile(String location) {
    throw new UnsupportedOperationException("a reader tried to delete " + location);
  }
}
