package io.lodestar.server.frontend;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.LatencyEstimate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A network thread's connection to a peer's {@link ConfirmationResponder}. */
final class ConfirmationLink implements ConnectionListener {
  /** Timeouts count ticks, so that a pause of this process is not attributed to the peer. */
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An empty round keeps the round trip of a spare link current, and finds a dead connection. */
  private static final int KEEPALIVE_TICKS = 5;

  private static final int RECONNECT_TICKS = 3;
  private static final int SILENCE_TICKS = 20;
  private static final int IDLE_TICKS = 600;

  private record Round(long startNanos, List<Proof> proofs) {}

  private final LeadershipProver prover;
  private final EventLoop loop;
  private final int nodeId;
  private final ArrayDeque<Round> unansweredRounds = new ArrayDeque<>();
  private final ByteWriter frame = new ByteWriter();
  private final LatencyEstimate roundTrip = new LatencyEstimate();
  private List<Proof> unsentProofs = new ArrayList<>();
  private @Nullable Connection connection;
  private boolean hasAnswered;
  private int ticksSinceAnswer;
  private int ticksSinceUse;

  ConfirmationLink(LeadershipProver prover, EventLoop loop, int nodeId) {
    this.prover = prover;
    this.loop = loop;
    this.nodeId = nodeId;
    connect();
  }

  /** Returns whether the link works, and no round has been unanswered for {@code maxAgeNanos}. */
  boolean isAnswering(long nowNanos, long maxAgeNanos) {
    return hasAnswered
        && (unansweredRounds.isEmpty()
            || nowNanos - unansweredRounds.getFirst().startNanos() < maxAgeNanos);
  }

  /** Returns 0 unless the link works. */
  long getRoundTripNanos() {
    return hasAnswered ? roundTrip.getNanos() : 0;
  }

  void markUsed() {
    ticksSinceUse = 0;
  }

  boolean isRetired() {
    return connection == null && ticksSinceUse > IDLE_TICKS;
  }

  /** Requires {@link #isAnswering}. */
  void addProof(Proof proof) {
    unsentProofs.add(proof);
  }

  void flush(int maxRoundCount) {
    if (!unsentProofs.isEmpty() && unansweredRounds.size() < maxRoundCount) {
      unsentProofs.removeIf(Proof::isFinished);
      if (!unsentProofs.isEmpty()) {
        sendRound();
      }
    }
  }

  void tick() {
    ticksSinceAnswer++;
    if (++ticksSinceUse > IDLE_TICKS) {
      close();
    } else if (connection == null) {
      if (ticksSinceAnswer >= RECONNECT_TICKS) {
        connect();
      }
    } else if (connection.isTlsHandshakePending()) {
      ticksSinceAnswer = 0;
    } else if (ticksSinceAnswer >= SILENCE_TICKS) {
      close();
    } else if (ticksSinceAnswer >= KEEPALIVE_TICKS && unansweredRounds.isEmpty()) {
      sendRound();
    }
  }

  @Override
  public void onFrame(Connection source, byte[] reply) {
    if (!source.equals(connection)) {
      return;
    }
    if (reply[0] == FrameType.PEER_TERMS) {
      long nowNanos = loop.getNanoTime();
      for (var input = new ByteReader(reply, 1, reply.length - 1); input.hasRemaining(); ) {
        prover.handleTerms(nodeId, FollowerTerms.read(input), nowNanos);
      }
      return;
    }
    Round round = unansweredRounds.peek();
    if (round == null
        || reply[0] != FrameType.PEER_CONFIRMATION_REPLY
        || reply.length != 1 + round.proofs().size()) {
      throw new MalformedDataException(
          "a frame of type " + reply[0] + " and " + reply.length + " bytes answers no round");
    }
    unansweredRounds.remove();
    // The first round includes the handshake.
    if (hasAnswered) {
      roundTrip.addSample(loop.getNanoTime() - round.startNanos());
    }
    hasAnswered = true;
    ticksSinceAnswer = 0;
    for (int i = 0; i < round.proofs().size(); i++) {
      prover.handleAnswer(round.proofs().get(i), nodeId, reply[1 + i] == 1);
    }
    if (!unsentProofs.isEmpty()) {
      prover.requestRound();
    }
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    if (source.equals(connection)) {
      close();
    }
  }

  private void connect() {
    ticksSinceAnswer = 0;
    connection = prover.connect(nodeId, this);
    if (connection != null) {
      sendRound();
    }
  }

  private void sendRound() {
    frame.clear();
    frame.writeByte(FrameType.PEER_CONFIRMATION);
    for (Proof proof : unsentProofs) {
      proof.recordSent();
      frame.writeVarLong(proof.groupId);
      frame.writeVarLong(proof.leadership.term());
    }
    unansweredRounds.add(new Round(loop.getNanoTime(), unsentProofs));
    unsentProofs = new ArrayList<>();
    requireNonNull(connection).send(frame);
  }

  private void close() {
    if (connection == null) {
      return;
    }
    connection.close();
    connection = null;
    hasAnswered = false;
    ticksSinceAnswer = 0;
    List<Proof> declined = new ArrayList<>(unsentProofs);
    unansweredRounds.forEach(round -> declined.addAll(round.proofs()));
    unsentProofs.clear();
    unansweredRounds.clear();
    declined.forEach(proof -> prover.handleAnswer(proof, nodeId, /* isConfirmed= */ false));
  }
}
