package io.lodestar.bench.run;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.lodestar.bench.load.Worker;
import io.lodestar.core.runtime.Address;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries the calls of {@link Worker} over TCP, as length-prefixed JSON. Workers connect to the
 * coordinator. The connection has no authentication, so it belongs on a trusted network.
 */
public final class RemoteWorkers {
  private static final int PROTOCOL_VERSION = 4;
  private static final int MAX_MESSAGE_BYTES = 256 << 20;
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);

  /** A machine that has failed closes no connection. */
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(1);

  private static final ObjectMapper MAPPER = JsonMapper.builder().build();

  private record Call(int protocolVersion, String method, List<JsonNode> arguments) {}

  private record Reply(@Nullable JsonNode result, @Nullable String error) {}

  private RemoteWorkers() {}

  /** Waits on {@code address} until {@code count} workers have connected. */
  public static List<Worker> acceptWorkers(Address address, int count) throws IOException {
    List<Worker> workers = new ArrayList<>();
    try (ServerSocket listener = new ServerSocket()) {
      listener.setReuseAddress(true);
      listener.bind(new InetSocketAddress(address.host(), address.port()), count);
      listener.setSoTimeout((int) JOIN_TIMEOUT.toMillis());
      while (workers.size() < count) {
        Socket socket = listener.accept();
        socket.setSoTimeout((int) REPLY_TIMEOUT.toMillis());
        workers.add(createProxy(new Channel(socket)));
      }
      return workers;
    } catch (SocketTimeoutException e) {
      throw new IOException("only " + workers.size() + " of " + count + " processes joined", e);
    }
  }

  /** Connects to a coordinator, which may start later, and serves it until it ends the run. */
  public static void serveCoordinator(Address address, Worker worker)
      throws IOException, InterruptedException {
    try (Channel channel = new Channel(connectWithRetries(address))) {
      while (true) {
        Call call = channel.receiveMessage(Call.class);
        checkState(
            call.protocolVersion() == PROTOCOL_VERSION,
            "the coordinator has protocol version %s; expected %s",
            call.protocolVersion(),
            PROTOCOL_VERSION);
        channel.sendMessage(invokeMethod(worker, call));
        if (call.method().equals("close")) {
          return;
        }
      }
    } catch (EOFException e) {
      throw new IOException("the coordinator closed the connection before the end of the run", e);
    }
  }

  private static Socket connectWithRetries(Address address)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + JOIN_TIMEOUT.toNanos();
    while (true) {
      try {
        return new Socket(address.host(), address.port());
      } catch (ConnectException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("no coordinator listens on " + address, e);
        }
        Thread.sleep(200);
      }
    }
  }

  private static Reply invokeMethod(Worker worker, Call call) throws IOException {
    Method method =
        Arrays.stream(Worker.class.getDeclaredMethods())
            .filter(candidate -> candidate.getName().equals(call.method()))
            .findFirst()
            .orElseThrow(() -> new IOException("unknown method " + call.method()));
    Object[] arguments = new Object[method.getParameterCount()];
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = MAPPER.treeToValue(call.arguments().get(i), method.getParameterTypes()[i]);
    }
    try {
      return new Reply(MAPPER.valueToTree(method.invoke(worker, arguments)), null);
    } catch (InvocationTargetException e) {
      return new Reply(null, String.valueOf(e.getCause()));
    } catch (IllegalAccessException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private static Worker createProxy(Channel channel) {
    return (Worker)
        Proxy.newProxyInstance(
            Worker.class.getClassLoader(),
            new Class<?>[] {Worker.class},
            (_, method, arguments) -> callMethod(channel, method, arguments));
  }

  private static @Nullable Object callMethod(
      Channel channel, Method method, Object @Nullable [] arguments) {
    List<JsonNode> trees =
        arguments == null
            ? List.of()
            : Arrays.stream(arguments).<JsonNode>map(MAPPER::valueToTree).toList();
    try {
      channel.sendMessage(new Call(PROTOCOL_VERSION, method.getName(), trees));
      Reply reply = channel.receiveMessage(Reply.class);
      checkState(reply.error() == null, "the process at %s failed: %s", channel, reply.error());
      if (method.getName().equals("close")) {
        channel.close();
      }
      return method.getReturnType() == void.class
          ? null
          : MAPPER.treeToValue(reply.result(), method.getReturnType());
    } catch (IOException e) {
      throw new WorkerLostException("lost the process at " + channel + ": " + e, e);
    }
  }

  private static final class Channel implements Closeable {
    private final Socket socket;
    private final DataInputStream input;
    private final DataOutputStream output;

    Channel(Socket socket) throws IOException {
      this.socket = socket;
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    void sendMessage(Object message) throws IOException {
      byte[] json = MAPPER.writeValueAsBytes(message);
      output.writeInt(json.length);
      output.write(json);
      output.flush();
    }

    <T> T receiveMessage(Class<T> type) throws IOException {
      int length = input.readInt();
      if (length < 0 || length > MAX_MESSAGE_BYTES) {
        throw new IOException("message length " + length + " is outside 0.." + MAX_MESSAGE_BYTES);
      }
      return MAPPER.readValue(input.readNBytes(length), type);
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }

    @Override
    public String toString() {
      return String.valueOf(socket.getRemoteSocketAddress());
    }
  }
}
