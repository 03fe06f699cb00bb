package io.lodestar.core.net;

import com.google.common.base.Ascii;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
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

  static CloseNotice decode(byte[] body) {
    var reader = new ByteReader(body);
    boolean permanent = reader.readBoolean();
    return new CloseNotice(reader.readString(), permanent);
  }

  boolean isPermanent() {
    return permanent;
  }

  /** Returns the notice with its negative length prefix. */
  ByteBuf encode() {
    var frame = new ByteWriter();
    frame.reserve(Integer.BYTES);
    frame.writeBoolean(permanent);
    frame.writeString(Ascii.truncate(String.valueOf(getMessage()), MAX_MESSAGE_CHARS, "..."));
    frame.setInt(0, Integer.BYTES - frame.getLength());
    return Unpooled.wrappedBuffer(frame.toByteArray());
  }
}
