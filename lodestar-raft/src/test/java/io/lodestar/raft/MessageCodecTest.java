package io.lodestar.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private static final Configuration CONFIGURATION =
      new Configuration(300, 2, List.of(1, 2, 3), List.of(4), 9, 3, 2);

  private static final List<Message> MESSAGES =
      List.of(
          new Message.Append(
              2,
              299,
              1,
              250,
              List.of(Entry.of(CONFIGURATION), new Entry(2, Entry.COMMAND, new byte[] {7}))),
          new Message.AppendAccepted(2, 301, 300, 250, Readiness.LOG_ONLY),
          new Message.AppendRejected(2, 299, new TermAndIndex(1, 17)),
          new Message.InstallSnapshot(
              3, new LogStart(2, CONFIGURATION, new Snapshot(301, new byte[] {1, 2}))),
          new Message.VoteRequest(3, true, new TermAndIndex(2, 301)),
          new Message.VoteResponse(4, 3, false, true, true, false, true),
          new Message.TimeoutNow(4, Readiness.DEGRADED),
          new Message.RecoveryRequest(0, -5, true, 3),
          new Message.RecoveryResponse(
              4,
              -5,
              new TermAndIndex(2, 301),
              true,
              Configuration.UNKNOWN,
              CONFIGURATION,
              List.of(8),
              12,
              new Incarnations(Map.of(1, 2L, 8, 300L)),
              true,
              false));

  @Test
  void decodesWhatItEncodes() {
    for (Message message : MESSAGES) {
      var in = new ByteReader(encode(message));

      assertThat(MessageCodec.readMessage(in)).usingRecursiveComparison().isEqualTo(message);
      assertThat(in.hasRemaining()).isFalse();
    }
  }

  @Test
  void damagedInputIsDecodedOrReportedAsMalformed() {
    var random = new SplittableRandom(1);
    int malformedCount = 0;
    for (int attempt = 0; attempt < 50_000; attempt++) {
      byte[] bytes = encode(MESSAGES.get(random.nextInt(MESSAGES.size())));
      for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
        bytes[random.nextInt(bytes.length)] =
            (byte) (random.nextBoolean() ? 0xff : random.nextInt());
      }
      try {
        MessageCodec.readMessage(new ByteReader(bytes, 0, bytes.length - random.nextInt(2)));
      } catch (MalformedDataException e) {
        malformedCount++;
      }
    }

    assertThat(malformedCount).isBetween(1, 49_999);
  }

  @Test
  void refusesMessagesThatContradictThemselves() {
    var entry = new Entry(2, Entry.NO_OP, new byte[0]);
    for (Message message :
        List.of(
            new Message.Append(1, 5, 1, 0, List.of(entry)),
            new Message.Append(3, 5, 3, 0, List.of(entry)),
            new Message.Append(2, 5, 1, 0, List.of(Entry.of(CONFIGURATION))),
            new Message.AppendAccepted(2, 5, 6, 0, Readiness.READY),
            new Message.InstallSnapshot(
                3, new LogStart(2, CONFIGURATION, new Snapshot(5, new byte[0]))))) {
      assertThatThrownBy(() -> MessageCodec.readMessage(new ByteReader(encode(message))))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private static byte[] encode(Message message) {
    var out = new ByteWriter();
    MessageCodec.writeMessage(out, message);
    return out.toByteArray();
  }
}
