package io.lodestar.core.runtime;

import io.lodestar.core.version.VersionNegotiator;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Framed, ordered connections to the endpoints of nodes. An endpoint is an event loop. */
public interface Network {
  /** The endpoint of a node's control loop. Shards are endpoints 0 to {@code shardCount - 1}. */
  int CONTROL_ENDPOINT = -1;

  /**
   * The first endpoint of a node's network threads, which serve writes and lookups. Every greater
   * number is valid too, and selects a thread by its remainder.
   */
  int FIRST_CLIENT_ENDPOINT = 1024;

  /** The size limit of one frame. A longer frame closes its connection. */
  int MAX_FRAME_BYTES = 32 << 20;

  /** The size limit of a frame from a client, which exceeds the largest write. */
  int MAX_CLIENT_FRAME_BYTES = 8 << 20;

  /** Assigns inbound connections to endpoints. */
  interface Acceptor {
    /** Returns the loop of {@code endpoint}, or null to refuse it. Called on any thread. */
    @Nullable EventLoop getEventLoop(int endpoint);

    /** Returns the listener of a new connection. Called on the endpoint's loop. */
    ConnectionListener accept(int endpoint, Connection connection);

    /** Returns an acceptor that gives the connections of every endpoint to one listener. */
    static Acceptor ofListener(EventLoop loop, ConnectionListener listener) {
      return new Acceptor() {
        @Override
        public EventLoop getEventLoop(int endpoint) {
          return loop;
        }

        @Override
        public ConnectionListener accept(int endpoint, Connection connection) {
          return listener;
        }
      };
    }
  }

  /**
   * Starts to connect, and returns at once. Frames sent meanwhile are queued. A failure reaches
   * {@link ConnectionListener#onClose}, never during this call. Called on {@code loop}.
   */
  Connection connect(EventLoop loop, Address address, int endpoint, ConnectionListener listener);

  /** Accepts connections on {@code address} until the result is closed. */
  Closeable listen(Address address, Acceptor acceptor) throws IOException;

  /** Returns what decides the protocol versions of this process's connections. */
  VersionNegotiator getNegotiator();
}
