package io.lodestar.testkit.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A fenced code block of the manual.
 *
 * @param expectedOutput the content of the {@code text} block that directly follows it, if any
 */
public record ManualExample(String code, @Nullable String expectedOutput) {
  private static final Pattern CODE_BLOCK =
      Pattern.compile(
          "^(?<exclusion><!-- Not run by the tests: [^\n]+ -->\n)?"
              + "```(?<language>\\w*)\n(?<code>.*?)^```$"
              + "(\n\n```text\n(?<output>.*?)^```$)?",
          Pattern.MULTILINE | Pattern.DOTALL);

  /**
   * Returns the blocks of {@code page} in {@code language}, except those that follow a comment "Not
   * run by the tests: REASON".
   */
  public static List<ManualExample> readExamples(Path page, String language) throws IOException {
    List<ManualExample> examples = new ArrayList<>();
    Matcher block = CODE_BLOCK.matcher(Files.readString(page));
    while (block.find()) {
      if (block.group("exclusion") == null && block.group("language").equals(language)) {
        examples.add(new ManualExample(block.group("code"), block.group("output")));
      }
    }
    return examples;
  }
}
