package io.lodestar.testkit.simulation.fault;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.server.bucket.transaction.TransactionMessage;
import io.lodestar.server.bucket.transaction.TransactionMessageCodec;
import io.lodestar.testkit.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.random.RandomGenerator;

/** Edits the messages in the frames between shards, which TCP alone rarely loses or repeats. */
interface TransactionMessageFilter extends SimulatedNetwork.FrameFilter {
  /** Returns the messages to deliver in the place of one frame's. */
  List<TransactionMessage> filterMessages(String targetHost, List<TransactionMessage> messages);

  /** Drops some messages, and repeats recent ones later, to any node. */
  static TransactionMessageFilter createRandom(RandomGenerator random) {
    double lossProbability = random.nextDouble(0.05);
    double repetitionProbability = random.nextDouble(0.5);
    int recentCount = 16 << random.nextInt(5);
    List<TransactionMessage> sent = new ArrayList<>();
    return (_, messages) -> {
      sent.addAll(messages);
      List<TransactionMessage> delivered = new ArrayList<>(messages);
      delivered.removeIf(_ -> random.nextDouble() < lossProbability);
      while (random.nextDouble() < repetitionProbability) {
        delivered.add(
            sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), recentCount))));
      }
      return delivered;
    };
  }

  @Override
  default byte[] filterFrame(String sourceHost, String targetHost, byte[] frame) {
    if (frame[0] != FrameType.TRANSACTION_MESSAGES) {
      return frame;
    }
    var hopCounts = new IdentityHashMap<TransactionMessage, Integer>();
    List<TransactionMessage> messages = new ArrayList<>();
    for (var input = new ByteReader(frame, 1, frame.length - 1); input.hasRemaining(); ) {
      int hopCount = input.readVarInt();
      messages.add(TransactionMessageCodec.readMessage(input));
      hopCounts.put(messages.getLast(), hopCount);
    }
    var output = new ByteWriter();
    output.writeByte(FrameType.TRANSACTION_MESSAGES);
    for (TransactionMessage message : filterMessages(targetHost, messages)) {
      output.writeVarInt(hopCounts.getOrDefault(message, 1));
      TransactionMessageCodec.writeMessage(output, message);
    }
    return output.toByteArray();
  }
}
