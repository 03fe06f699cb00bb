package io.lodestar.core.bytes;

/**
 * The compressed form of a log entry, in a range of {@code array}. It travels from the leader's WAL
 * to those of the followers, so that the entry is compressed once.
 */
@SuppressWarnings("ArrayRecordComponent")
public record CompressedPayload(Codec codec, byte[] array, int offset, int length) {
  /** The symbols that a payload was compressed with. */
  public interface Codec {
    /** Returns the payload, or throws {@link MalformedDataException}. */
    byte[] decode(byte[] array, int offset, int length);

    /** Writes what a peer needs to decode payloads. */
    void write(ByteWriter output);
  }

  public byte[] decode() {
    return codec.decode(array, offset, length);
  }
}
