package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** A file that can be read several times: the user's own, or a private copy of a pipe. */
record InputFile(Path path, boolean isTemporary) implements Closeable {
  static InputFile open(Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    checkArgument(!attributes.isDirectory(), "it is a directory");
    if (attributes.isRegularFile()) {
      return new InputFile(path, false);
    }
    Path copy = Files.createTempFile("lodestar-import", null);
    copy.toFile().deleteOnExit();
    // Unlike a channel's stream, FileInputStream also reads a pipe.
    try (InputStream input = new FileInputStream(path.toFile());
        OutputStream output = Files.newOutputStream(copy)) {
      input.transferTo(output);
    } catch (IOException e) {
      throw new IOException("cannot copy " + path + " to " + copy + ": " + e.getMessage(), e);
    }
    return new InputFile(copy, true);
  }

  @Override
  public void close() throws IOException {
    if (isTemporary) {
      Files.deleteIfExists(path);
    }
  }
}
