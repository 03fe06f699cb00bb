package io.lodestar.cli;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Model.CommandSpec;

/**
 * The streams of a command, which tests replace.
 *
 * @param terminal whether {@code out} is a terminal
 */
public record StandardStreams(InputStream in, OutputStream out, PrintStream err, boolean terminal) {
  /** Returns the streams of the command line that {@code command} belongs to. */
  public static StandardStreams of(CommandSpec command) {
    return ((Main) command.root().userObject()).getStreams();
  }

  static StandardStreams ofProcess() {
    return new StandardStreams(
        new FileInputStream(FileDescriptor.in),
        new FileOutputStream(FileDescriptor.out),
        System.err,
        isOutputTerminal());
  }

  /** {@link System#console} also depends on standard input, so it is only the fallback. */
  @SuppressWarnings("SystemConsoleNull")
  private static boolean isOutputTerminal() {
    try {
      String device = Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString();
      return device.startsWith("/dev/pts/") || device.startsWith("/dev/tty");
    } catch (IOException e) {
      return System.console() != null && System.console().isTerminal();
    }
  }
}
