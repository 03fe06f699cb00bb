package io.lodestar.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.version.Release;
import io.lodestar.core.version.VersionOffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The transport's own frames, which are decoded before the sender is authenticated. */
class HandshakeFuzzTest {
  private static final int ROUND_COUNT = 50_000;

  private interface Decoder {
    void decode(byte[] frame) throws IOException;
  }

  @Test
  void damagedHelloIsDecodedOrMalformed() {
    fuzzDecoder(
        new Hello(3, true, new UUID(1, 2), "token", VersionOffer.ofClient(Release.CURRENT))
            .encode(),
        frame -> {
          // A matching checksum lets the damage reach the fields.
          int end = frame.length - Integer.BYTES;
          if (end > Integer.BYTES) {
            Unpooled.wrappedBuffer(frame).setIntLE(end, Hello.computeChecksum(frame, 0, end));
          }
          Hello.decode(frame);
        });
  }

  @Test
  void damagedCloseNoticeIsDecodedOrMalformed() {
    fuzzDecoder(new CloseNotice("reason", true).encode(), CloseNotice::decode);
  }

  private static void fuzzDecoder(ByteBuf prefixedFrame, Decoder decoder) {
    byte[] valid = ByteBufUtil.getBytes(prefixedFrame.skipBytes(Integer.BYTES));
    var random = new SplittableRandom(1);
    int malformedCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      byte[] frame = valid.clone();
      for (int remaining = random.nextInt(1, 6); remaining > 0; remaining--) {
        frame[random.nextInt(frame.length)] = (byte) (random.nextBoolean() ? -1 : random.nextInt());
      }
      try {
        decoder.decode(Arrays.copyOf(frame, random.nextInt(2 * frame.length)));
      } catch (MalformedDataException | IOException expected) {
        malformedCount++;
      }
    }
    assertThat(malformedCount).isBetween(1, ROUND_COUNT - 1);
  }
}
