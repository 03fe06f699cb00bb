package io.lodestar.server.stream;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.SharedFrame;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.Multiplexer;
import io.lodestar.core.stream.StreamFrames;
import io.lodestar.server.network.BulkConnection;
import io.lodestar.server.network.TrafficClass;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The subscription of one stream reader. It holds offsets and credit, and never any changes. */
final class Subscriber implements ConnectionListener {
  // A turn of a catch-up is short, so that publications and other subscribers get the loop.
  private static final int MAX_BYTES_PER_TURN = 256 << 10;
  private static final int MAX_BLOCKS_PER_TURN = 32;

  /** Encoding this much with a publication delays the others by about 20 ms. */
  private static final int MAX_JOIN_BYTES = 8 << 20;

  /** Blocks replace a heartbeat, but do not tell the reader whether its own frames arrive. */
  private static final int MAX_SKIPPED_HEARTBEAT_COUNT = 3;

  /**
   * The last block of a replay that covers all lagging readers. It spares each turn a search of the
   * cache for each of them.
   */
  BlockCache.@Nullable Entry lastReplayed;

  private final StreamEndpoint endpoint;
  private final Connection connection;
  private final Multiplexer<Subscriber>.Sender sender;
  private final BulkConnection bulkConnection;
  private final Int2ObjectLinkedOpenHashMap<BucketReader> readers =
      new Int2ObjectLinkedOpenHashMap<>();

  /** Includes the readers that are behind their feed, by bucket. */
  private final Int2ObjectLinkedOpenHashMap<BucketReader> laggingReaders =
      new Int2ObjectLinkedOpenHashMap<>();

  private StreamFrames.@Nullable Subscribe request;
  private @Nullable Channel channel;

  /** It goes negative by at most one block. */
  private long creditBytes;

  private long joiningBytes;
  private long sentBlockCount;
  private long receivedFrameCount;
  private int skippedHeartbeatCount;
  private int announcedColumnCount;
  private boolean catchUpPending;
  private boolean sentSinceHeartbeat;

  Subscriber(
      StreamEndpoint endpoint,
      Connection connection,
      Multiplexer<Subscriber>.Sender sender,
      BulkConnection bulkConnection) {
    this.endpoint = endpoint;
    this.connection = connection;
    this.sender = sender;
    this.bulkConnection = bulkConnection;
  }

  @Override
  public void onFrame(Connection unused, byte[] frame) {
    receivedFrameCount++;
    var body = new ByteReader(frame);
    int frameType = body.readByte();
    if ((frameType == FrameType.STREAM_SUBSCRIBE) != (request == null)) {
      throw new MalformedDataException("a subscription must start with one SUBSCRIBE frame");
    }
    switch (frameType) {
      case FrameType.STREAM_SUBSCRIBE -> {
        request = StreamFrames.Subscribe.decode(body);
        channel =
            endpoint.openChannel(
                new Channel.Key(
                    request.tableId(),
                    request.buckets(),
                    request.prefersHistory(),
                    request.rack()));
        channel.addSubscriber(this);
      }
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

  boolean acceptsFollowers() {
    return endpoint.isInRack(requireNonNull(request).rack());
  }

  boolean isLagging() {
    return !laggingReaders.isEmpty();
  }

  boolean canCatchUp() {
    return isLagging() && canSend();
  }

  private boolean canSend() {
    return creditBytes > 0 && connection.isWritable();
  }

  @Nullable BucketReader findReader(BucketFeed feed) {
    BucketReader reader = readers.get(GroupIds.getBucket(feed.getGroupId()));
    return reader != null && reader.getFeed() == feed ? reader : null;
  }

  /**
   * Sends a block if it has {@code minChangeCount} changes that continue this subscriber's offsets.
   */
  @CanIgnoreReturnValue
  boolean offerBlock(SharedBlock block, long minChangeCount, TrafficClass trafficClass) {
    if (!canSend() || !block.hasColumns(getProjection())) {
      return false;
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
      return false;
    }
    if (changeCount < block.changeCount) {
      sendSelection(ranges, continued);
    }
    sendBlock(block, trafficClass);
    for (int i = 0; i < continued.length; i++) {
      BucketReader reader = continued[i];
      if (reader != null) {
        reader.advance(reader.limitOffset(ranges.get(i).endOffset()), block.timestampMicros);
      }
    }
    return true;
  }

  void sendEvent(StreamFrames.BucketEvent event) {
    sender.selectSubscription().send(event.encode());
  }

  /** Called once per heartbeat interval. */
  void sendHeartbeat() {
    if ((!sentSinceHeartbeat || ++skippedHeartbeatCount > MAX_SKIPPED_HEARTBEAT_COUNT)
        && connection.isWritable()) {
      skippedHeartbeatCount = 0;
      sender.selectSubscription().send(StreamFrames.encodeHeartbeat(receivedFrameCount));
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
    if (!catchUpPending && canCatchUp()) {
      catchUpPending = true;
      endpoint.getLoop().execute(this::catchUp);
    }
  }

  void addJoiningReader(BucketReader reader) {
    joiningBytes += reader.getJoinBytes();
    updateLag(reader);
    endpoint.getPublisher().addJoiningReader(reader);
  }

  void removeJoiningReader(BucketReader reader) {
    joiningBytes -= reader.getJoinBytes();
    if (findReader(reader.getFeed()) == reader) {
      updateLag(reader);
    }
    requestCatchUp();
  }

  private void catchUp() {
    if (bulkConnection.isHoldingBackgroundFrame()) {
      // Live blocks wait behind those of a catch-up, so the connection holds one turn at most.
      catchUpPending = false;
      return;
    }
    long minCreditBytes = creditBytes - MAX_BYTES_PER_TURN;
    long maxBlockCount = sentBlockCount + MAX_BLOCKS_PER_TURN;
    BooleanSupplier canContinue =
        () -> sentBlockCount < maxBlockCount && creditBytes > minCreditBytes && canCatchUp();
    boolean hasSent = true;
    while (hasSent && canContinue.getAsBoolean()) {
      hasSent = endpoint.getCache().offerBlocks(this, laggingReaders.values(), canContinue);
    }
    catchUpPending = false;
    if (hasSent) {
      requestCatchUp();
      return;
    }
    joinNextPublication();
    if (canCatchUp()) {
      getChannel().addWaitingSubscriber(this);
      endpoint.getCatchUpScheduler().enqueue(getChannel());
    }
  }

  private void joinNextPublication() {
    for (BucketReader reader : List.copyOf(laggingReaders.values())) {
      long byteCount = reader.getFeed().estimateRecentBytes(reader.getNextOffset());
      // The first read of the log sends such a reader to history, if its offset is tiered.
      boolean mayNeedHistory =
          getChannel().getKey().prefersHistory() && reader.getTimestampMicros() == 0;
      if (byteCount >= 0 && joiningBytes + byteCount <= MAX_JOIN_BYTES && !mayNeedHistory) {
        reader.startJoin(byteCount);
      }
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
    sender.selectSubscription().send(StreamFrames.encodeSelection(selection));
  }

  private void sendBlock(SharedBlock block, TrafficClass trafficClass) {
    if (block.schema.getColumnCount() > announcedColumnCount) {
      announcedColumnCount = block.schema.getColumnCount();
      sender.selectSubscription().send(StreamFrames.encodeSchema(block.schema));
    }
    SharedFrame frame =
        endpoint.getFrameAssembler().assembleFrame(block, getProjection(), connection);
    creditBytes -= frame.getLength();
    sentBlockCount++;
    sentSinceHeartbeat = true;
    Connection selected = sender.selectSubscription();
    bulkConnection.holdNextFrame(trafficClass, frame.getLength());
    selected.send(frame);
  }

  private void addBucket(OffsetRange range) {
    Channel.Key key = getChannel().getKey();
    if (readers.containsKey(range.bucket()) || !key.buckets().get(range.bucket())) {
      throw new MalformedDataException(
          "bucket " + range.bucket() + " was added twice, or is not subscribed");
    }
    BucketFeed feed =
        endpoint.openFeed(GroupIds.of(key.tableId(), range.bucket()), acceptsFollowers());
    if (feed == null) {
      sendEvent(
          new StreamFrames.BucketEvent(
              range.bucket(), StreamFrames.EventType.NOT_LEADER, NodeInfo.NO_NODE, 0));
    } else {
      var reader = new BucketReader(this, feed, range);
      readers.put(range.bucket(), reader);
      lastReplayed = null;
      feed.addReader(reader);
    }
  }
}
