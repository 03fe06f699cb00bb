package io.lodestar.core.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Enums;
import java.util.Locale;

/** The class of a client's writes and lookups. */
public enum Priority {
  NORMAL,

  /** For bulk work. It gets the capacity that requests of normal priority leave. */
  LOW;

  /** Parses {@code normal} or {@code low}, in any letter case. */
  public static Priority parse(String text) {
    Priority priority = Enums.getIfPresent(Priority.class, text.toUpperCase(Locale.ROOT)).orNull();
    checkArgument(priority != null, "priority '%s' is invalid; expected normal or low", text);
    return priority;
  }

  /** Returns the {@link FrameType#PING} frame that declares this priority. */
  public byte[] encodePing() {
    return this == LOW ? new byte[] {FrameType.PING, 1} : new byte[] {FrameType.PING};
  }

  /** Returns the priority of a connection whose first frame for a shard is {@code frame}. */
  public static Priority fromFirstFrame(byte[] frame) {
    return frame[0] == FrameType.PING && frame.length > 1 && frame[1] == 1 ? LOW : NORMAL;
  }
}
