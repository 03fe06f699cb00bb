package io.lodestar.history.blob;

import java.io.IOException;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** An object whose upload fails unless the store has its identity both before and after it. */
record VerifiedOutputFile(OutputFile file, BlobStore blobs) implements OutputFile {
  @Override
  public PositionOutputStream create() {
    blobs.checkIdentityBeforeRequest();
    return new VerifiedStream(file.create(), blobs);
  }

  @Override
  public PositionOutputStream createOrOverwrite() {
    blobs.checkIdentityBeforeRequest();
    return new VerifiedStream(file.createOrOverwrite(), blobs);
  }

  @Override
  public String location() {
    return file.location();
  }

  @Override
  public InputFile toInputFile() {
    return file.toInputFile();
  }

  private static final class VerifiedStream extends PositionOutputStream {
    private final PositionOutputStream output;
    private final BlobStore blobs;
    private boolean closed;

    VerifiedStream(PositionOutputStream output, BlobStore blobs) {
      this.output = output;
      this.blobs = blobs;
    }

    @Override
    public long getPos() throws IOException {
      return output.getPos();
    }

    @Override
    public void write(int value) throws IOException {
      output.write(value);
    }

    @Override
    public void write(byte[] array, int offset, int length) throws IOException {
      output.write(array, offset, length);
    }

    @Override
    public void close() throws IOException {
      if (!closed) {
        closed = true;
        output.close();
        blobs.checkIdentityAfterWrite();
      }
    }
  }
}
