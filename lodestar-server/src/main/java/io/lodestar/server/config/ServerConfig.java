package io.lodestar.server.config;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The validated settings of one node. Immutable. */
public final class ServerConfig {
  private final Machine machine;
  private final SortedMap<String, String> explicitTexts;
  private final Map<String, Object> values = new HashMap<>();

  /**
   * Parses {@code settings}, and computes the defaults of the others for {@code machine}.
   *
   * @throws ConfigException if a setting is unknown, invalid, or required and absent
   */
  public ServerConfig(Map<String, String> settings, Machine machine) {
    this.machine = machine;
    this.explicitTexts = new TreeMap<>(settings);
    explicitTexts.forEach((name, text) -> values.put(name, parseValue(name, text)));
    for (Setting<?> setting : Settings.getAll().values()) {
      values.put(setting.name(), get(setting));
    }
  }

  /** Reads a file in {@link Properties} syntax, encoded in UTF-8. */
  public static Map<String, String> readFile(Path file) {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    } catch (NoSuchFileException e) {
      throw new ConfigException("configuration file " + file + " does not exist", e);
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigException("cannot read configuration file " + file + ": " + e, e);
    }
    return new TreeMap<>(Maps.fromProperties(properties));
  }

  @SuppressWarnings("unchecked") // A value is stored only under the name of its own setting.
  public <T> T get(Setting<T> setting) {
    Object value = values.get(setting.name());
    return value != null ? (T) value : setting.defaultValue().apply(this);
  }

  /** Returns whether {@code setting} was given rather than defaulted. */
  public boolean isExplicit(Setting<?> setting) {
    return explicitTexts.containsKey(setting.name());
  }

  public Machine getMachine() {
    return machine;
  }

  /** Lists the explicit settings, with secret values masked. */
  @Override
  public String toString() {
    return explicitTexts.entrySet().stream()
        .map(
            entry ->
                entry.getKey()
                    + "="
                    + (getSetting(entry.getKey()).secret() ? "***" : entry.getValue()))
        .collect(Collectors.joining(" "));
  }

  private static Object parseValue(String name, String text) {
    Setting<?> setting = getSetting(name);
    try {
      return setting.type().parser().apply(text.trim());
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          "invalid setting " + name + (setting.secret() ? "" : "=" + text + ": " + e.getMessage()));
    }
  }

  private static Setting<?> getSetting(String name) {
    Setting<?> setting = Settings.getAll().get(name);
    if (setting != null) {
      return setting;
    }
    if (name.equals("lease")) {
      throw new ConfigException(
          "setting 'lease' was removed, because a leader whose clock stopped returned stale rows; delete it from the settings of all nodes");
    }
    String prefix = name.substring(0, Math.min(name.length(), 3));
    List<String> similarNames =
        Settings.getAll().keySet().stream().filter(known -> known.startsWith(prefix)).toList();
    throw new ConfigException(
        "unknown setting '"
            + name
            + "'"
            + (similarNames.isEmpty()
                ? ""
                : "; similar settings: " + String.join(", ", similarNames)));
  }
}
