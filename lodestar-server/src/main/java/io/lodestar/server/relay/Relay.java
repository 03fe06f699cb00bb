package io.lodestar.server.relay;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the frames of an inbound connection to the member that its {@link FrameType#RELAY} frame
 * names, and back. The target sees this node's credentials, so only nodes may use it.
 */
public final class Relay implements ConnectionListener {
  private final Network network;
  private final EventLoop loop;
  private final Connection inbound;
  private final Supplier<List<Address>> members;
  private @Nullable Connection outbound;

  public Relay(
      Network network, EventLoop loop, Connection inbound, Supplier<List<Address>> members) {
    this.network = network;
    this.loop = loop;
    this.inbound = inbound;
    this.members = members;
  }

  /** Opens a connection to {@code endpoint} of {@code target} through the node {@code relay}. */
  static Connection connectThrough(
      Network network,
      EventLoop loop,
      Address relay,
      Address target,
      int endpoint,
      ConnectionListener listener) {
    Connection connection = network.connect(loop, relay, Network.FIRST_CLIENT_ENDPOINT, listener);
    var frame = new ByteWriter();
    frame.writeByte(FrameType.RELAY);
    frame.writeInt(endpoint);
    frame.writeString(target.toString());
    connection.send(frame);
    return connection;
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    if (outbound == null) {
      outbound = connectToTarget(frame);
    } else if (source.equals(inbound)) {
      forwardFrame(frame, inbound, outbound);
    } else if (hasSameVersion(outbound)) {
      forwardFrame(frame, outbound, inbound);
    } else {
      onClose(source, null);
    }
  }

  @Override
  public void onWritable(Connection source) {
    if (outbound != null) {
      (source.equals(inbound) ? outbound : inbound).setReading(true);
    }
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    inbound.close();
    if (outbound != null) {
      outbound.close();
    }
  }

  private Connection connectToTarget(byte[] frame) {
    if (!inbound.getCaller().isNode()) {
      throw new MalformedDataException("only a node may use a relay");
    }
    var input = new ByteReader(frame, 1, frame.length - 1);
    int endpoint = input.readInt();
    String name = input.readString();
    Address target =
        members.get().stream()
            .filter(member -> member.toString().equals(name))
            .findAny()
            .orElseThrow(() -> new MalformedDataException("target=" + name + " is no member"));
    return network.connect(loop, target, endpoint, this);
  }

  /** During an upgrade the two connections can differ, which fails the probe of this route. */
  private boolean hasSameVersion(Connection other) {
    return Objects.equals(findVersion(inbound), findVersion(other));
  }

  private static @Nullable Integer findVersion(Connection connection) {
    var agreement = connection.findAgreement();
    return agreement == null ? null : agreement.protocolVersion();
  }

  private static void forwardFrame(byte[] frame, Connection source, Connection target) {
    target.send(frame, 0, frame.length);
    if (!target.isWritable()) {
      source.setReading(false);
    }
  }
}
