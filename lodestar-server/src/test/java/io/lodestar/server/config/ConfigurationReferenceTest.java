package io.lodestar.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ConfigurationReferenceTest {
  private static final Path PAGE = Path.of("../docs/reference/configuration.md");
  private static final String MARKER =
      "<!-- Generated from Settings.java by bin/update-docs. -->\n\n";

  @Test
  void pageMatchesSettings() throws IOException {
    String page = Files.readString(PAGE);
    String expected =
        page.substring(0, page.indexOf(MARKER)) + MARKER + ConfigurationReference.renderMarkdown();
    if (Boolean.getBoolean("docs.update")) {
      Files.writeString(PAGE, expected);
    }
    assertThat(Files.readString(PAGE))
        .withFailMessage("%s is outdated; run bin/update-docs", PAGE)
        .isEqualTo(expected);
  }

  @Test
  void exampleConfigurationIsValid() {
    var config =
        new ServerConfig(
            ServerConfig.readFile(Path.of("../deploy/lodestar.conf")),
            new Machine(1, 4L << 30, 2L << 30));

    assertThat(config.get(Settings.SEEDS)).hasSize(3).contains(config.get(Settings.ADDRESS));
  }
}
