package io.lodestar.server.stream;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.StreamFrames;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connection of one stream reader. It holds offsets and credit, and never any changes. */
final class Subscriber implements ConnectionListener {
  private final StreamEndpoint endpoint;
  private final Connection connection;
  private final Int2ObjectLinkedOpenHashMap<BucketReader> readers =
      new Int2ObjectLinkedOpenHashMap<>();

  /** The readers that need a catch-up read, by bucket, longest waiting first. */
  private final Int2ObjectLinkedOpenHashMap<BucketReader> laggingReaders =
      new Int2ObjectLinkedOpenHashMap<>();

  private StreamFrames.@Nullable Subscribe request;

  /** It goes negative by at most one publication or catch-up read. */
  private long creditBytes;

  private int announcedColumnCount;
  private boolean catchingUp;
  private boolean sentSinceHeartbeat;

  Subscriber(StreamEndpoint endpoint, Connection connection) {
    this.endpoint = endpoint;
    this.connection = connection;
  }

  @Override
  public void onFrame(Connection unused, byte[] frame) {
    var body = new ByteReader(frame);
    int frameType = body.readByte();
    if ((frameType == FrameType.STREAM_SUBSCRIBE) != (request == null)) {
      throw new MalformedDataException("a stream connection must start with one subscription");
    }
    switch (frameType) {
      case FrameType.STREAM_SUBSCRIBE -> request = StreamFrames.Subscribe.decode(body);
      case FrameType.STREAM_ADD_BUCKET -> addBucket(StreamFrames.decodeAddBucket(body));
      case FrameType.STREAM_CREDIT -> {
        creditBytes += body.readVarInt();
        requestCatchUp();
      }
      default -> throw new MalformedDataException("unexpected frame type " + frameType);
    }
  }

  @Override
  public void onWritable(Connection unused) {
    requestCatchUp();
  }

  @Override
  public void onClose(Connection unused, @Nullable Throwable cause) {
    List.copyOf(readers.values()).forEach(BucketReader::remove);
    endpoint.removeSubscriber(this);
  }

  StreamFrames.Subscribe getRequest() {
    return requireNonNull(request);
  }

  boolean mayRead(String tableName) {
    return connection.getCaller().hasPermission(Permission.READ, tableName);
  }

  boolean canSend() {
    return creditBytes > 0 && connection.isWritable();
  }

  void sendChanges(Schema schema, ByteWriter frame) {
    if (schema.getColumnCount() > announcedColumnCount) {
      announcedColumnCount = schema.getColumnCount();
      connection.send(StreamFrames.encodeSchema(schema));
    }
    creditBytes -= frame.getLength();
    sentSinceHeartbeat = true;
    connection.send(frame);
  }

  void sendEvent(StreamFrames.BucketEvent event) {
    connection.send(event.encode());
  }

  /** Called once per heartbeat interval. */
  void sendHeartbeat() {
    if (!sentSinceHeartbeat && connection.isWritable()) {
      connection.send(StreamFrames.encodeHeartbeat());
    }
    sentSinceHeartbeat = false;
  }

  /** Schedules a catch-up read if {@code reader} is behind what was published. */
  void noteLag(BucketReader reader) {
    if (reader.isLagging()) {
      laggingReaders.put(reader.getBucket(), reader);
      requestCatchUp();
    }
  }

  /** Removes and returns up to {@code maxCount} lagging readers. */
  List<BucketReader> takeLaggingReaders(int maxCount) {
    List<BucketReader> taken = new ArrayList<>();
    while (taken.size() < maxCount && !laggingReaders.isEmpty() && canSend()) {
      BucketReader reader = laggingReaders.removeFirst();
      if (reader.isLagging()) {
        taken.add(reader);
      }
    }
    return taken;
  }

  void finishCatchUp() {
    catchingUp = false;
    requestCatchUp();
  }

  void removeReader(BucketReader reader) {
    readers.remove(reader.getBucket());
    laggingReaders.remove(reader.getBucket());
  }

  private void addBucket(OffsetRange range) {
    if (readers.containsKey(range.bucket())) {
      throw new MalformedDataException("bucket " + range.bucket() + " was added twice");
    }
    BucketFeed feed = endpoint.openFeed(GroupIds.of(getRequest().tableId(), range.bucket()));
    if (feed == null) {
      sendEvent(
          new StreamFrames.BucketEvent(
              range.bucket(), StreamFrames.EventType.NOT_LEADER, NodeInfo.NO_NODE, 0));
    } else {
      var reader = new BucketReader(this, feed, range);
      readers.put(range.bucket(), reader);
      feed.addReader(reader);
    }
  }

  private void requestCatchUp() {
    if (!catchingUp && !laggingReaders.isEmpty() && canSend()) {
      catchingUp = true;
      endpoint.getCatchUpScheduler().enqueue(this);
    }
  }
}
