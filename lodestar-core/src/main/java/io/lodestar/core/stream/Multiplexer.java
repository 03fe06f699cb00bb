package io.lodestar.core.stream;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries several subscriptions on one connection, so that they share its socket writes. Blocks are
 * the same bytes for all readers, so a separate frame says to which subscription the next ones
 * belong. Owned by the connection's loop.
 *
 * @param <L> the listener of a subscription
 */
public final class Multiplexer<L extends ConnectionListener> implements ConnectionListener {
  public static final int MAX_SUBSCRIPTION_COUNT = 64;

  private final Map<Integer, L> listeners = new LinkedHashMap<>();
  private final Connection connection;

  /** Creates the listener for an id that the client uses first. Null in a client. */
  private final @Nullable Function<Sender, L> acceptor;

  private int nextId;
  private int sendingId;
  private int receivingId;
  private boolean closed;

  /** Sends the frames of one subscription. */
  public final class Sender {
    private final int id;

    private Sender(int id) {
      this.id = id;
    }

    /** Returns the connection, on which the frames that are sent next are this subscription's. */
    public Connection selectSubscription() {
      if (sendingId != id) {
        sendingId = id;
        connection.send(StreamFrames.encodeSwitch(id));
      }
      return connection;
    }

    /** Ends the subscription of a client, and the connection with its last one. */
    public void close() {
      if (listeners.remove(id) == null) {
        return;
      }
      if (listeners.isEmpty()) {
        closed = true;
        connection.close();
      } else {
        selectSubscription().send(StreamFrames.encodeUnsubscribe());
      }
    }
  }

  /** Creates the side of a client. {@code connector} opens a connection with the given listener. */
  public Multiplexer(Function<ConnectionListener, Connection> connector) {
    acceptor = null;
    connection = connector.apply(this);
    connection.disableDelayedAcknowledgments();
  }

  /** Creates the side of a server. */
  public Multiplexer(Connection connection, Function<Sender, L> acceptor) {
    this.connection = connection;
    this.acceptor = acceptor;
  }

  public Connection getConnection() {
    return connection;
  }

  public List<L> listListeners() {
    return List.copyOf(listeners.values());
  }

  /** Returns whether {@link #addSubscription} may be called. */
  public boolean hasCapacity() {
    return !closed && listeners.size() < MAX_SUBSCRIPTION_COUNT && nextId < Integer.MAX_VALUE;
  }

  public Sender addSubscription(L listener) {
    listeners.put(nextId, listener);
    return new Sender(nextId++);
  }

  @Override
  public void onFrame(Connection unused, byte[] frame) {
    if (frame[0] == FrameType.STREAM_SWITCH) {
      var body = new ByteReader(frame);
      body.skip(1);
      receivingId = body.readVarInt();
      return;
    }
    L listener = listeners.get(receivingId);
    if (listener == null && acceptor != null) {
      if (listeners.size() == MAX_SUBSCRIPTION_COUNT) {
        throw new MalformedDataException(
            "a connection exceeds the limit of " + MAX_SUBSCRIPTION_COUNT + " subscriptions");
      }
      listener = acceptor.apply(new Sender(receivingId));
      listeners.put(receivingId, listener);
    }
    if (listener == null) {
      // The server sent it before it learned of the subscription's end.
      return;
    }
    if (frame[0] == FrameType.STREAM_UNSUBSCRIBE && acceptor != null) {
      listeners.remove(receivingId);
      listener.onClose(connection, null);
    } else {
      listener.onFrame(connection, frame);
    }
  }

  @Override
  public void onWritable(Connection unused) {
    listListeners().forEach(listener -> listener.onWritable(connection));
  }

  @Override
  public void onClose(Connection unused, @Nullable Throwable cause) {
    closed = true;
    listListeners().forEach(listener -> listener.onClose(connection, cause));
  }
}
