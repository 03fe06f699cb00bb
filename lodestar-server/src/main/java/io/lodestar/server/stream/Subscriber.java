package io.lodestar.server.stream;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.StreamFrames;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The connection of one stream reader. It holds offsets and credit, and never any changes. */
final class Subscriber implements ConnectionListener {
  private final StreamEndpoint endpoint;
  private final Connection connection;
  private final Int2ObjectLinkedOpenHashMap<BucketReader> readers =
      new Int2ObjectLinkedOpenHashMap<>();

  /** Includes the readers that are behind their feed, by bucket. */
  private final Int2ObjectLinkedOpenHashMap<BucketReader> laggingReaders =
      new Int2ObjectLinkedOpenHashMap<>();

  private StreamFrames.@Nullable Subscribe request;
  private @Nullable Channel channel;

  /** It goes negative by at most one block. */
  private long creditBytes;

  private final CatchUpPacer pacer;
  private EventLoop.Timer pacingTimer = () -> {};

  /** The length of all blocks so far. */
  private long sentByteCount;

  private int announcedColumnCount;
  private boolean catchUpPending;
  private boolean sentSinceHeartbeat;

  Subscriber(StreamEndpoint endpoint, Connection connection) {
    this.endpoint = endpoint;
    this.connection = connection;
    pacer = new CatchUpPacer(endpoint.getLoop().getNanoTime());
  }

  @Override
  public void onFrame(Connection unused, byte[] frame) {
    var body = new ByteReader(frame);
    int frameType = body.readByte();
    if ((frameType == FrameType.STREAM_SUBSCRIBE) != (request == null)) {
      throw new MalformedDataException("a stream connection must start with one subscription");
    }
    switch (frameType) {
      case FrameType.STREAM_SUBSCRIBE -> {
        request = StreamFrames.Subscribe.decode(body);
        channel =
            endpoint.openChannel(
                new Channel.Key(request.tableId(), request.buckets(), request.prefersHistory()));
        channel.addSubscriber(this);
      }
      case FrameType.STREAM_ADD_BUCKET -> addBucket(StreamFrames.decodeAddBucket(body));
      case FrameType.STREAM_CREDIT -> {
        creditBytes += body.readVarInt();
        if (body.hasRemaining()) {
          pacer.recordAcknowledgment(body.readVarLong(), endpoint.getLoop().getNanoTime());
        }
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
    pacingTimer.cancel();
    List.copyOf(readers.values()).forEach(BucketReader::remove);
    endpoint.removeSubscriber(this, channel);
  }

  UUID getTableUuid() {
    return requireNonNull(request).tableUuid();
  }

  BitSet getProjection() {
    return requireNonNull(request).columns();
  }

  Channel getChannel() {
    return requireNonNull(channel);
  }

  boolean mayRead(String tableName) {
    return connection.getCaller().hasPermission(Permission.READ, tableName);
  }

  boolean isRecoveringFromLoss() {
    return connection.isRecoveringFromLoss();
  }

  boolean canCatchUp() {
    return !laggingReaders.isEmpty()
        && canSend()
        && pacer.getWaitNanos(endpoint.getLoop().getNanoTime()) == 0;
  }

  private boolean canSend() {
    return creditBytes > 0 && connection.isWritable() && !endpoint.isSuspended(this);
  }

  @Nullable BucketReader findReader(BucketFeed feed) {
    BucketReader reader = readers.get(GroupIds.getBucket(feed.getGroupId()));
    return reader != null && reader.getFeed() == feed ? reader : null;
  }

  /**
   * Sends a block if it has {@code minChangeCount} changes that continue this subscriber's offsets.
   */
  @CanIgnoreReturnValue
  boolean offerUnpacedBlock(SharedBlock block, long minChangeCount) {
    return canSend() && sendIfNeeded(block, minChangeCount) > 0;
  }

  /** Like {@link #offerUnpacedBlock}, if the pacer allows it. */
  @CanIgnoreReturnValue
  boolean offerBlock(SharedBlock block, long minChangeCount) {
    return canCatchUp() && offerBlockAndChargePacer(block, minChangeCount);
  }

  /** Like {@link #offerBlock}, but the pacer may be overdrawn. */
  @CanIgnoreReturnValue
  boolean offerBlockAndChargePacer(SharedBlock block, long minChangeCount) {
    long initialByteCount = sentByteCount;
    long changeCount = canSend() ? sendIfNeeded(block, minChangeCount) : 0;
    if (changeCount > 0) {
      int byteCount = (int) (sentByteCount - initialByteCount);
      pacer.recordBlock(changeCount, byteCount, sentByteCount, endpoint.getLoop().getNanoTime());
    }
    return changeCount > 0;
  }

  /** Called after {@code changeCount} changes of the reader's bucket were published. */
  void recordPublication(BucketReader reader, long changeCount) {
    if (reader.isLagging() && canSend()) {
      pacer.recordPublication(changeCount);
    }
    updateLag(reader);
  }

  /** Returns the number of changes by which the block advanced this subscriber. */
  private long sendIfNeeded(SharedBlock block, long minChangeCount) {
    if (!block.hasColumns(getProjection())) {
      return 0;
    }
    List<OffsetRange> ranges = block.block.getRanges();
    @Nullable BucketReader[] continued = new BucketReader[ranges.size()];
    long changeCount = 0;
    for (int i = 0; i < continued.length; i++) {
      BucketReader reader = findReader(block.feeds.get(i));
      if (reader != null && reader.isWithin(ranges.get(i))) {
        continued[i] = reader;
        changeCount += reader.limitOffset(ranges.get(i).endOffset()) - reader.getNextOffset();
      }
    }
    if (changeCount < minChangeCount) {
      return 0;
    }
    if (changeCount < block.changeCount) {
      sendSelection(ranges, continued);
    }
    sendBlock(block);
    for (int i = 0; i < continued.length; i++) {
      BucketReader reader = continued[i];
      if (reader != null) {
        reader.advance(reader.limitOffset(ranges.get(i).endOffset()), block.timestampMicros);
      }
    }
    return changeCount;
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

  /** Schedules a catch-up if {@code reader} is behind what was published. */
  void updateLag(BucketReader reader) {
    if (reader.isLagging()) {
      laggingReaders.put(reader.getBucket(), reader);
      requestCatchUp();
    } else if (!laggingReaders.isEmpty()) {
      laggingReaders.remove(reader.getBucket());
    }
  }

  long countLag() {
    long lag = 0;
    for (BucketReader reader : laggingReaders.values()) {
      lag += reader.countLag();
    }
    return lag;
  }

  /** Returns the feeds of up to {@code maxCount} buckets to read from the log, oldest first. */
  List<BucketFeed> selectLaggingFeeds(int maxCount) {
    return endpoint.getCache().selectForLogRead(laggingReaders.values()).stream()
        .sorted(Comparator.comparingLong(BucketReader::getTimestampMicros))
        .limit(maxCount)
        .map(BucketReader::getFeed)
        .toList();
  }

  void removeReader(BucketReader reader) {
    readers.remove(reader.getBucket());
    laggingReaders.remove(reader.getBucket());
  }

  /** Deferred, so that it covers all the buckets that fall behind together. */
  void requestCatchUp() {
    if (!catchUpPending && !laggingReaders.isEmpty() && canSend()) {
      catchUpPending = true;
      endpoint.getLoop().execute(this::catchUp);
    }
  }

  private void catchUp() {
    boolean hasSent = true;
    boolean wasAllowed = false;
    while (hasSent && !laggingReaders.isEmpty() && canSend()) {
      wasAllowed = canCatchUp();
      hasSent = endpoint.getCache().offerNextBlock(this, laggingReaders.values());
    }
    catchUpPending = false;
    pacingTimer.cancel();
    if (laggingReaders.isEmpty() || !canSend()) {
      return;
    }
    if (wasAllowed) {
      getChannel().addWaitingSubscriber(this);
      endpoint.getCatchUpScheduler().enqueue(getChannel());
    } else {
      long waitNanos = pacer.getWaitNanos(endpoint.getLoop().getNanoTime());
      pacingTimer = endpoint.getLoop().schedule(waitNanos, this::requestCatchUp);
    }
  }

  private void sendSelection(List<OffsetRange> ranges, @Nullable BucketReader[] continued) {
    List<OffsetRange> selection = new ArrayList<>();
    for (int i = 0; i < continued.length; i++) {
      BucketReader reader = continued[i];
      if (reader != null) {
        selection.add(reader.getUnsentRange(ranges.get(i).endOffset()));
      }
    }
    connection.send(StreamFrames.encodeSelection(selection));
  }

  private void sendBlock(SharedBlock block) {
    if (block.schema.getColumnCount() > announcedColumnCount) {
      announcedColumnCount = block.schema.getColumnCount();
      connection.send(StreamFrames.encodeSchema(block.schema));
    }
    ByteWriter frame = endpoint.getFrameAssembler().assembleFrame(block, getProjection());
    creditBytes -= frame.getLength();
    sentByteCount += frame.getLength();
    sentSinceHeartbeat = true;
    connection.send(frame);
  }

  private void addBucket(OffsetRange range) {
    Channel.Key key = getChannel().getKey();
    if (readers.containsKey(range.bucket()) || !key.buckets().get(range.bucket())) {
      throw new MalformedDataException(
          "bucket " + range.bucket() + " was added twice, or is not subscribed");
    }
    BucketFeed feed = endpoint.openFeed(GroupIds.of(key.tableId(), range.bucket()));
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
}
