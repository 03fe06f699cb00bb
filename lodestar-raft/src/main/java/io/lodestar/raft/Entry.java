package io.lodestar.raft;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.CompressedPayload;
import org.jspecify.annotations.Nullable;

/**
 * A log entry. Its index follows from its position.
 *
 * @param compressed another form of the payload. That of a received entry points into its frame,
 *     and must not be retained.
 */
public record Entry(long term, byte type, byte[] payload, @Nullable CompressedPayload compressed) {
  /** A payload for the state machine. */
  public static final byte COMMAND = 0;

  /** The empty entry with which a leader starts its term. */
  public static final byte NO_OP = 1;

  /** An encoded {@link Configuration}. */
  public static final byte CONFIGURATION = 2;

  public Entry(long term, byte type, byte[] payload) {
    this(term, type, payload, null);
  }

  static Entry of(Configuration configuration) {
    var out = new ByteWriter();
    configuration.writeTo(out);
    return new Entry(configuration.term(), CONFIGURATION, out.toByteArray());
  }

  public Configuration decodeConfiguration() {
    return Configuration.readFrom(new ByteReader(payload));
  }
}
