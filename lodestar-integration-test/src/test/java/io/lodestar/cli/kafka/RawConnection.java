package io.lodestar.cli.kafka;

import io.lodestar.core.runtime.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** Sends single requests, which Kafka's clients would retry or never send. */
final class RawConnection implements AutoCloseable {
  private final Socket socket;

  RawConnection(Address address) throws IOException {
    this(new Socket(address.host(), address.port()));
  }

  RawConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout((int) GatewayFixture.TIMEOUT.toMillis());
  }

  static byte[] encodeRequest(ApiMessage request, int version) {
    RequestHeader header = newHeader(request, version);
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    return ByteBuffer.allocate(4 + body.remaining()).putInt(body.remaining()).put(body).array();
  }

  <R extends ApiMessage> R call(ApiMessage request, int version, Class<R> responseType)
      throws IOException {
    sendBytes(encodeRequest(request, version));
    var input = new DataInputStream(socket.getInputStream());
    ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    return responseType.cast(
        AbstractResponse.parseResponse(frame, newHeader(request, version)).data());
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Waits for the next byte, and returns whether the connection ended instead. */
  boolean waitForClose() throws IOException {
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketException e) {
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static RequestHeader newHeader(ApiMessage request, int version) {
    return new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "test", 7);
  }
}
