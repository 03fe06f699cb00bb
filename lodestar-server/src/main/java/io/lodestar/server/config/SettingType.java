package io.lodestar.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.units.Units;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The syntax and the valid range of a setting's value.
 *
 * @param parser throws {@link IllegalArgumentException} with the cause for invalid text
 */
public record SettingType<T>(String name, Function<String, T> parser) {
  public static final SettingType<String> STRING = new SettingType<>("text", text -> text);
  public static final SettingType<Boolean> BOOLEAN =
      new SettingType<>("true or false", SettingType::parseBoolean);
  public static final SettingType<Path> PATH = new SettingType<>("path", SettingType::parsePath);
  public static final SettingType<Set<String>> NAMES =
      new SettingType<>(
          "NAME,...",
          text -> Set.copyOf(Splitter.on(',').omitEmptyStrings().trimResults().splitToList(text)));
  public static final SettingType<Address> ADDRESS = new SettingType<>("HOST:PORT", Address::parse);
  public static final SettingType<List<Address>> ADDRESSES =
      new SettingType<>("HOST:PORT,...", SettingType::parseAddresses);

  public static final SettingType<UUID> UUID_TYPE =
      new SettingType<>("UUID", SettingType::parseUuid);

  /** Returns the type of integers from {@code min} to {@code max}, inclusive. */
  public static SettingType<Integer> ofInteger(int min, int max) {
    return new SettingType<>(
        min + " to " + max,
        text -> {
          Integer value = Ints.tryParse(text);
          checkArgument(
              value != null && value >= min && value <= max,
              "expected an integer from %s to %s",
              min,
              max);
          return requireNonNull(value);
        });
  }

  /** Returns the type of sizes in bytes that are at least {@code min}, such as {@code 1MiB}. */
  public static SettingType<Long> ofSize(String min) {
    return withMinimum("size", Units::parseSize, min);
  }

  /** Returns the type of durations that are at least {@code min}, such as {@code 10ms}. */
  public static SettingType<Duration> ofDuration(String min) {
    return withMinimum("duration", Units::parseDuration, min);
  }

  /** Returns the type of an enum's constants, written in lower case with hyphens. */
  public static <E extends Enum<E>> SettingType<E> ofEnum(Class<E> enumClass) {
    Map<String, E> constants = new LinkedHashMap<>();
    for (E constant : enumClass.getEnumConstants()) {
      constants.put(constant.name().toLowerCase(Locale.ROOT).replace('_', '-'), constant);
    }
    String choices = String.join(" or ", constants.keySet());
    return new SettingType<>(
        choices,
        text -> {
          checkArgument(constants.containsKey(text), "expected %s", choices);
          return requireNonNull(constants.get(text));
        });
  }

  /** Returns this type with {@code mapper} applied to each parsed value. */
  SettingType<T> withMapper(UnaryOperator<T> mapper) {
    return new SettingType<>(name, parser.andThen(mapper));
  }

  /** Returns a type that also accepts the empty text, for "not set". */
  public SettingType<Optional<T>> toOptional() {
    return new SettingType<>(
        name, text -> text.isEmpty() ? Optional.empty() : Optional.of(parser.apply(text)));
  }

  private static <V extends Comparable<V>> SettingType<V> withMinimum(
      String name, Function<String, V> parser, String min) {
    V minValue = parser.apply(min);
    return new SettingType<>(
        min.equals("0") ? name : name + ", at least " + min,
        text -> {
          V value = parser.apply(text);
          checkArgument(value.compareTo(minValue) >= 0, "the minimum is %s", min);
          return value;
        });
  }

  private static boolean parseBoolean(String text) {
    checkArgument(text.equals("true") || text.equals("false"), "expected true or false");
    return text.equals("true");
  }

  private static UUID parseUuid(String text) {
    // UUID.fromString also accepts truncated groups.
    checkArgument(text.length() == 36, "expected a UUID of 36 characters");
    return UUID.fromString(text);
  }

  private static Path parsePath(String text) {
    checkArgument(!text.isEmpty(), "the path is empty");
    return Path.of(text);
  }

  private static List<Address> parseAddresses(String text) {
    List<Address> addresses =
        Splitter.on(',')
            .omitEmptyStrings()
            .trimResults()
            .splitToStream(text)
            .map(Address::parse)
            .toList();
    checkArgument(!addresses.isEmpty(), "expected at least one HOST:PORT");
    checkArgument(Set.copyOf(addresses).size() == addresses.size(), "an address is repeated");
    return addresses;
  }
}
