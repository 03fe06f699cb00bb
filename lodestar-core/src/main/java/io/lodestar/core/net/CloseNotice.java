package io.lodestar.core.net;

import com.google.common.base.Ascii;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Checksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;

/** The reason that one side gives for refusing or closing a connection. */
final class CloseNotice extends IOException {
  static final int MAX_BYTES = 4096;

  private static final long serialVersionUID = 1L;
  private static final int MAX_MESSAGE_CHARS = 1000;

  private final boolean permanent;

  CloseNotice(String message, boolean permanent) {
    super(message);
    this.permanent = permanent;
  }

  static CloseNotice decode(byte[] body) throws DamagedFrameException {
    var reader = new ByteReader(body);
    boolean permanent = reader.readBoolean();
    String reason = reader.readString();
    if (!reader.hasRemaining()) {
      return new CloseNotice(reason + " (the server runs release 0.2.0 or earlier)", permanent);
    }
    if (Checksums.computeCrc32c(body, 0, reader.getPosition()) != reader.readInt()) {
      throw new DamagedFrameException("a close notice");
    }
    return new CloseNotice(reason, permanent);
  }

  /** Returns whether {@code input} starts like a result of {@link #encode}. */
  static boolean hasLengthPrefix(ByteBuf input) {
    int prefix = input.isReadable(Integer.BYTES) ? input.getIntLE(input.readerIndex()) : 0;
    return prefix < 0 && prefix >= -MAX_BYTES;
  }

  boolean isPermanent() {
    return permanent;
  }

  /** Returns the notice as the answer to a handshake, with its negative length prefix. */
  ByteBuf encode() {
    byte[] body = encodeBody();
    return Unpooled.buffer().writeIntLE(-body.length).writeBytes(body);
  }

  /** Returns the notice as a frame of an established connection. */
  ByteBuf encodeFrame() {
    byte[] body = encodeBody();
    ByteBuf frame = Unpooled.buffer();
    FrameDecoder.writeFrame(frame, body, 0, -body.length);
    return frame;
  }

  private byte[] encodeBody() {
    var body = new ByteWriter();
    body.writeBoolean(permanent);
    body.writeString(Ascii.truncate(String.valueOf(getMessage()), MAX_MESSAGE_CHARS, "..."));
    body.writeInt(Checksums.computeCrc32c(body.getArray(), 0, body.getLength()));
    return body.toByteArray();
  }
}
