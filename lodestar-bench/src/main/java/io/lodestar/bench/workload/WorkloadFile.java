package io.lodestar.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.lodestar.core.units.Units;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The YAML tree of a workload, which can be edited before it is validated. Invalid input throws
 * {@link IllegalArgumentException}, which names the field.
 */
public final class WorkloadFile {
  private static final ObjectMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .addModule(new SimpleModule().addDeserializer(Duration.class, new DurationDeserializer()))
          .build();

  private final ObjectNode root;

  private WorkloadFile(ObjectNode root) {
    this.root = root;
  }

  /** Reads a file. Its {@code extends} field names a file, relative to it, to merge it over. */
  public static WorkloadFile readFile(Path file) {
    return new WorkloadFile(addDefaults(readTree(file, 0)));
  }

  public static WorkloadFile parseText(String yaml) {
    return new WorkloadFile(addDefaults(parseObject(yaml)));
  }

  /** Sets the field at a dotted path, such as {@code tables.0.buckets}, to a YAML value. */
  public void setField(String path, String yamlValue) {
    List<String> names = Splitter.on('.').splitToList(path);
    JsonNode parent = root.at(formatPointer(names.subList(0, names.size() - 1)));
    checkArgument(
        !root.at(formatPointer(names)).isMissingNode(), "the workload has no field %s", path);
    JsonNode value = parseTree(yamlValue);
    if (parent instanceof ArrayNode array) {
      array.set(Integer.parseInt(names.getLast()), value);
    } else {
      ((ObjectNode) parent).set(names.getLast(), value);
    }
    addDefaults(root);
  }

  public void setServerSetting(String name, String value) {
    root.withObject("/cluster/settings").put(name, value);
  }

  public void setClientOption(String name, String value) {
    root.withObject("/clients/options").put(name, value);
  }

  public void addServerJvmOption(String option) {
    root.withArray("/cluster/jvm_options").add(option);
  }

  /** Makes the writes, or the lookups of a workload without writes, an open loop at this rate. */
  public void setRate(long rate) {
    checkArgument(rate > 0, "rate=%s must be positive", rate);
    JsonNode writes = root.path("writes");
    boolean hasWrites =
        writes.path("rate").asDouble() > 0 || writes.path("closed_loop").asBoolean();
    root.withObjectProperty(hasWrites ? "writes" : "lookups")
        .put("rate", rate)
        .put("closed_loop", false);
  }

  /** Scales a numeric field of all tables in proportion, so that it sums to about {@code total}. */
  public void scaleTables(String field, long total) {
    checkArgument(total > 0, "%s=%s must be positive", field, total);
    double sum = root.path("tables").valueStream().mapToDouble(t -> t.path(field).asDouble()).sum();
    for (JsonNode table : root.path("tables")) {
      long scaled = Math.round(table.path(field).asDouble() * total / sum);
      ((ObjectNode) table).put(field, Math.max(1, scaled));
    }
  }

  public Workload toWorkload() {
    try {
      return MAPPER.treeToValue(root, Workload.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("invalid workload: " + describeError(e), e);
    }
  }

  /** Returns the complete tree. Its text is valid input for {@link #parseText}. */
  public JsonNode toTree() {
    return root.deepCopy();
  }

  private static ObjectNode readTree(Path file, int depth) {
    checkArgument(depth < 10, "the 'extends' fields around %s form a cycle", file);
    checkArgument(Files.isRegularFile(file), "workload file %s does not exist", file);
    ObjectNode tree;
    try {
      tree = parseObject(Files.readString(file));
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
    }
    JsonNode baseName = tree.remove("extends");
    if (baseName == null) {
      return tree;
    }
    ObjectNode base = readTree(file.resolveSibling(baseName.asText()), depth + 1);
    mergeOverBase(base, tree);
    return base;
  }

  /** Merges mappings by key and tables by name. Any other value replaces the base's. */
  private static void mergeOverBase(ObjectNode base, JsonNode overrides) {
    for (Map.Entry<String, JsonNode> field : overrides.properties()) {
      JsonNode baseValue = base.path(field.getKey());
      if (baseValue instanceof ObjectNode object && field.getValue().isObject()) {
        mergeOverBase(object, field.getValue());
      } else if (field.getKey().equals("tables") && baseValue instanceof ArrayNode tables) {
        for (JsonNode table : field.getValue()) {
          tables
              .valueStream()
              .filter(baseTable -> baseTable.path("name").equals(table.path("name")))
              .findFirst()
              .ifPresentOrElse(
                  baseTable -> mergeOverBase((ObjectNode) baseTable, table),
                  () -> tables.add(table));
        }
      } else {
        base.set(field.getKey(), field.getValue());
      }
    }
  }

  private static ObjectNode addDefaults(ObjectNode tree) {
    try {
      URL resource = Resources.getResource(WorkloadFile.class, "defaults.yaml");
      addDefaults(tree, parseTree(Resources.toString(resource, StandardCharsets.UTF_8)));
      return tree;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void addDefaults(JsonNode value, JsonNode defaults) {
    if (value.isArray() && defaults.has(0)) {
      value.forEach(element -> addDefaults(element, defaults.get(0)));
    } else if (value instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> field : defaults.properties()) {
        JsonNode fieldDefault = field.getValue();
        if (object.hasNonNull(field.getKey())) {
          addDefaults(object.get(field.getKey()), fieldDefault);
        } else if (fieldDefault.isArray()) {
          object.putArray(field.getKey());
        } else {
          object.set(field.getKey(), fieldDefault.deepCopy());
        }
      }
    }
  }

  private static ObjectNode parseObject(String yaml) {
    JsonNode tree = parseTree(yaml);
    checkArgument(tree.isObject(), "invalid workload: expected a YAML mapping");
    return (ObjectNode) tree;
  }

  private static JsonNode parseTree(String yaml) {
    try {
      return MAPPER.readTree(yaml);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("invalid YAML: " + e.getOriginalMessage(), e);
    }
  }

  private static String formatPointer(List<String> names) {
    return names.stream().map(name -> "/" + name).collect(Collectors.joining());
  }

  private static String describeError(JsonProcessingException error) {
    String reason = error.getOriginalMessage();
    if (error instanceof UnrecognizedPropertyException unknown) {
      reason = "unknown field; expected one of " + unknown.getKnownPropertyIds();
    } else if (error.getCause() != null) {
      reason = String.valueOf(error.getCause().getMessage());
    } else if (reason.startsWith("Missing creator property")) {
      reason = "the field is required";
    }
    if (error instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
      return mapping.getPath().stream()
              .map(step -> Objects.toString(step.getFieldName(), String.valueOf(step.getIndex())))
              .collect(Collectors.joining("."))
          + ": "
          + reason;
    }
    return reason;
  }

  private static final class DurationDeserializer extends JsonDeserializer<Duration> {
    @Override
    public Duration deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Units.parseDuration(parser.getText());
    }
  }
}
