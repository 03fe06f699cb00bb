package io.lodestar.core.protocol;

/** The first byte of every frame. */
public final class FrameType {
  // 1 to 15: RPC. See io.lodestar.core.rpc.

  public static final int RPC_REQUEST = 1;
  public static final int RPC_RESPONSE = 2;

  // 16 to 31: writes and lookups.

  /**
   * Asks a shard for a {@link #PONG}, to tell a silent shard from a busy one. As a connection's
   * first frame, it declares the {@link Priority}.
   */
  public static final int PING = 16;

  public static final int PONG = 17;

  /** See {@link WriteRequestWriter}. */
  public static final int WRITE = 18;

  /** See {@link LookupRequests}. */
  public static final int LOOKUP = 19;

  /** The results of writes and lookups. See {@link Responses}. */
  public static final int RESPONSE = 20;

  /** See {@link CreditRequest}. */
  public static final int CREDIT_REQUEST = 21;

  /** See {@link ShardSwitch}. */
  public static final int SHARD_SWITCH = 22;

  /** Makes a network thread pass the rest of its connection to another node. */
  public static final int RELAY = 23;

  /** See {@link LookupNonce}. */
  public static final int LOOKUP_NONCE = 24;

  /** See {@link ConfirmationAddress}. */
  public static final int CONFIRMATION_ADDRESS = 25;

  /** See {@link ConfirmationRequest}. */
  public static final int CONFIRMATION_REQUEST = 26;

  // 32 to 47: streams. See io.lodestar.core.stream.StreamFrames.

  public static final int STREAM_SUBSCRIBE = 32;
  public static final int STREAM_ADD_BUCKET = 33;
  public static final int STREAM_CREDIT = 34;
  public static final int STREAM_SCHEMA = 35;
  public static final int STREAM_BUCKET_EVENT = 36;
  public static final int STREAM_CHANGES = 37;
  public static final int STREAM_HEARTBEAT = 38;
  public static final int STREAM_SELECTION = 39;
  public static final int STREAM_SWITCH = 40;
  public static final int STREAM_UNSUBSCRIBE = 41;

  // 48 to 63: replication.

  /** Opens a connection between two shards, or two network threads. */
  public static final int PEER_HELLO = 48;

  /** The Raft messages of many groups. */
  public static final int PEER_MESSAGES = 49;

  /** Changes to the groups that the sender leads, and the leaderships to confirm for reads. */
  public static final int PEER_HEARTBEAT = 50;

  public static final int PEER_HEARTBEAT_REPLY = 51;

  /** Bytes that precede those of the connection's next {@link #PEER_MESSAGES} frame. */
  public static final int PEER_FRAGMENT = 52;

  /** Ignored bytes, which test whether a connection delivers full packets. */
  public static final int PEER_PADDING = 53;

  /** Between network threads: pairs of a varlong group id and the varlong term of its leader. */
  public static final int PEER_CONFIRMATION = 54;

  /** One byte for each pair of the oldest unanswered {@link #PEER_CONFIRMATION}: 1 confirms it. */
  public static final int PEER_CONFIRMATION_REPLY = 55;

  /** The codec of the compressed entries in the connection's later {@link #PEER_MESSAGES}. */
  public static final int PEER_CODEC = 56;

  /** Between network threads: a follower's terms, for which clients have asked it. */
  public static final int PEER_TERMS = 57;

  /** Opens a connection for the transactions between two shards, and names its sender. */
  public static final int TRANSACTION_HELLO = 60;

  /** Prepares, votes and resolutions of many transactions. */
  public static final int TRANSACTION_MESSAGES = 61;

  /** Returns the messages for buckets that the shard does not lead. It may be empty. */
  public static final int TRANSACTION_ANSWER = 62;

  // 64 to 79: index transfer.

  /** Asks a peer for a key range of its index. */
  public static final int TRANSFER_REQUEST = 64;

  public static final int TRANSFER_ROWS = 65;
  public static final int TRANSFER_REFUSAL = 66;

  /** Reports that one frame of rows has been consumed, so that the peer may send another. */
  public static final int TRANSFER_CREDIT = 67;

  private FrameType() {}
}
