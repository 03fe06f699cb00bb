package io.lodestar.server.api;

import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.protocol.RepetitionProbes;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaMismatchException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one request body, which is parsed again if the schema changes before they apply.
 */
final class ParsedWrites {
  private final Function<JsonRequestParser, List<byte[]>> parsing;
  private final Schema schema;
  private final List<byte[]> writes;
  private final boolean hasProbes;

  // The last repetition of the parsing. Only the client's event loop uses these.
  private int laterVersion;
  private List<byte[]> laterWrites = List.of();
  private @Nullable IllegalArgumentException laterFailure;

  private ParsedWrites(
      Schema schema,
      Function<JsonRequestParser, List<byte[]>> parsing,
      List<byte[]> writes,
      boolean hasProbes) {
    this.parsing = parsing;
    this.schema = schema;
    this.writes = writes;
    this.hasProbes = hasProbes;
  }

  /**
   * With an idempotency key, a body that fits only an earlier schema gives {@link
   * RepetitionProbes}.
   */
  static ParsedWrites parse(
      Table table, boolean hasKey, Function<JsonRequestParser, List<byte[]>> parsing) {
    Function<Schema, List<byte[]>> encoder = parsing.compose(JsonRequestParser::new);
    try {
      return table.applyWithSchema(
          schema ->
              new ParsedWrites(schema, parsing, encoder.apply(schema), /* hasProbes= */ false));
    } catch (SchemaMismatchException e) {
      if (!hasKey) {
        throw e;
      }
      Schema schema = table.getSchema();
      return new ParsedWrites(
          schema,
          parsing,
          RepetitionProbes.encodeProbes(schema, encoder, e),
          /* hasProbes= */ true);
    }
  }

  boolean hasProbes() {
    return hasProbes;
  }

  Schema getSchema() {
    return schema;
  }

  List<byte[]> getWrites() {
    return writes;
  }

  void setNextEncoder(RequestBuffer buffer, int index) {
    buffer.setNextEncoder(schema, later -> parseAgain(later).get(index));
  }

  private List<byte[]> parseAgain(Schema later) {
    if (later.getVersion() != laterVersion) {
      laterVersion = later.getVersion();
      laterFailure = null;
      try {
        laterWrites = parsing.apply(new JsonRequestParser(later));
      } catch (IllegalArgumentException e) {
        laterFailure = e;
      }
    }
    if (laterFailure != null) {
      throw laterFailure;
    }
    return laterWrites;
  }
}
