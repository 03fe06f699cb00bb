package io.lodestar.cli;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import io.lodestar.server.config.Setting;
import io.lodestar.server.config.Settings;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Masks secret settings in this process's command line, which every user of the machine can read.
 */
final class SecretArguments {
  /** In proc_pid_stat(5), arg_start is field 48, and the first after the command's name is 3. */
  private static final int ARG_START_INDEX = 48 - 3;

  private SecretArguments() {}

  static void maskSecrets(String[] arguments) {
    // Loading the settings would slow the start of every command.
    if (!String.join(" ", arguments).contains("--set")) {
      return;
    }
    Pattern assignment =
        Pattern.compile(
            Settings.getAll().values().stream()
                .filter(Setting::secret)
                .map(setting -> Pattern.quote(setting.name()))
                .collect(Collectors.joining("|", "(?:", ")=([^\\x00]*)")));
    if (Arrays.stream(arguments).noneMatch(assignment.asPredicate())) {
      return;
    }
    try {
      MemorySegment commandLine = findCommandLine();
      Matcher matcher = assignment.matcher(new String(commandLine.toArray(JAVA_BYTE), ISO_8859_1));
      while (matcher.find()) {
        commandLine.asSlice(matcher.start(1), matcher.group(1).length()).fill((byte) '*');
      }
    } catch (IOException e) {
      System.err.println("warning: a secret stays visible in the process list: " + e);
    }
  }

  @SuppressWarnings("restricted")
  private static MemorySegment findCommandLine() throws IOException {
    String status = Files.readString(Path.of("/proc/self/stat"), ISO_8859_1).strip();
    List<String> fields =
        Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')') + 2));
    if (fields.size() <= ARG_START_INDEX + 1 || fields.get(ARG_START_INDEX).equals("0")) {
      throw new IOException("/proc/self/stat has no arg_start");
    }
    long startAddress = Long.parseLong(fields.get(ARG_START_INDEX));
    long endAddress = Long.parseLong(fields.get(ARG_START_INDEX + 1));
    return MemorySegment.ofAddress(startAddress).reinterpret(endAddress - startAddress);
  }
}
