package io.lodestar.server.config;

/** Renders {@link Settings} as the table in {@code docs/reference/configuration.md}. */
public final class ConfigurationReference {
  private ConfigurationReference() {}

  public static String renderMarkdown() {
    var text = new StringBuilder("| Setting | Value | Default | Meaning |\n|---|---|---|---|\n");
    for (Setting<?> setting : Settings.getAll().values()) {
      text.append(
          "| `%s` | %s | %s | %s |\n"
              .formatted(
                  setting.name(),
                  setting.type().name(),
                  setting.defaultText(),
                  setting.description().replace("|", "\\|")));
    }
    return text.toString();
  }
}
