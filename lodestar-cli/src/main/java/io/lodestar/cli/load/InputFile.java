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
    InputFile copy = createTemporary();
    // Unlike a channel's stream, FileInputStream also reads a pipe.
    try (InputStream input = new FileInputStream(path.toFile());
        OutputStream output = Files.newOutputStream(copy.path())) {
      input.transferTo(output);
    } catch (IOException e) {
      throw copy.createCopyException(path, e);
    }
    return copy;
  }

  static InputFile createTemporary() throws IOException {
    Path path = Files.createTempFile("lodestar-import", null);
    path.toFile().deleteOnExit();
    return new InputFile(path, true);
  }

  IOException createCopyException(Path source, IOException cause) {
    return new IOException(
        "cannot copy " + source + " to " + path + ": " + cause.getMessage(), cause);
  }

  @Override
  public void close() throws IOException {
    if (isTemporary) {
      Files.deleteIfExists(path);
    }
  }
}
