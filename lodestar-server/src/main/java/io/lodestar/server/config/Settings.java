package io.lodestar.server.config;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.server.config.SettingType.ofDuration;
import static io.lodestar.server.config.SettingType.ofInteger;
import static io.lodestar.server.config.SettingType.ofSize;

import com.google.common.collect.Comparators;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.stream.Compression;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;

/** Every server setting. {@code docs/reference/configuration.md} is generated from this class. */
public final class Settings {
  private static final SortedMap<String, Setting<?>> ALL = new TreeMap<>();

  public static final int DEFAULT_PORT = 7400;

  /** The default distance from a node's port to its HTTP port. */
  public static final int HTTP_PORT_OFFSET = 80;

  // Node

  public static final Setting<Address> ADDRESS =
      define(
          "address",
          SettingType.ADDRESS,
          "127.0.0.1:" + DEFAULT_PORT,
          "The address at which clients and other nodes reach this node. It identifies the node:"
              + " one that starts with an empty data directory takes over the member with the same"
              + " address.");

  public static final Setting<Integer> NODE_ID =
      defineComputed(
          "node.id",
          ofInteger(1, 1_000_000),
          "the next unused id",
          config -> NodeInfo.NO_NODE,
          "The id that the node asks for when it joins. Ids are never reused.");

  public static final Setting<Integer> HTTP_PORT =
      defineComputed(
          "http.port",
          ofInteger(0, 65535),
          "the port of `listen-address` plus " + HTTP_PORT_OFFSET,
          config -> config.get(Settings.LISTEN_ADDRESS).port() + HTTP_PORT_OFFSET,
          "The port of the status page, the metrics, the Iceberg catalog and the HTTP API. 0 turns HTTP off.");

  public static final Setting<Duration> HTTP_STREAM_DURATION =
      define(
          "http.stream-duration",
          ofDuration("1s"),
          "15m",
          "How long an HTTP stream with `follow=true` runs before its client has to resume it. A client that has stopped reading holds one of the node's streams for that long.");

  public static final Setting<Address> LISTEN_ADDRESS =
      defineComputed(
          "listen-address",
          SettingType.ADDRESS,
          "`address`",
          config -> config.get(ADDRESS),
          "The address to bind, if it differs from `address`.");

  public static final Setting<List<Address>> SEEDS =
      defineComputed(
          "seeds",
          SettingType.ADDRESSES,
          "`address`",
          config -> List.of(config.get(ADDRESS)),
          "The nodes through which this node finds its cluster, in the same order on every node."
              + " `lodestar cluster init` needs all of them, and puts a controller replica on each.");

  public static final Setting<Optional<UUID>> CLUSTER_ID =
      define(
          "cluster.id",
          SettingType.UUID_TYPE.toOptional(),
          "",
          "The id that `lodestar cluster init` printed. A node with an empty data directory joins"
              + " only this cluster; without the setting, it waits for `lodestar cluster init`. A"
              + " node with data refuses to start with another id.");

  public static final Setting<Path> DATA_DIRECTORY =
      defineComputed(
          "data-dir",
          SettingType.PATH,
          "required",
          config -> {
            throw new ConfigException("setting 'data-dir' is required");
          },
          "The directory for the node's identity, WAL and index.");

  public static final Setting<String> RACK =
      define(
          "rack",
          SettingType.STRING,
          "",
          "The node's failure domain. A bucket's replicas go to different racks where possible."
              + " A node without a rack is a failure domain of its own.");

  public static final Setting<Boolean> WORKER =
      define(
          "worker",
          SettingType.BOOLEAN,
          "false",
          "Whether the node only runs history tasks and stores no replicas. It is fixed when the node joins.");

  public static final Setting<Integer> SHARD_COUNT =
      defineComputed(
          "shards",
          ofInteger(1, 64),
          "a quarter of the cores, from 2 to 8; 1 below 4 cores",
          config -> {
            int coreCount = config.getMachine().coreCount();
            // Every client connects to every shard, so each one adds packets; see
            // journal/packet-rate.md.
            return coreCount < 4 ? 1 : Math.clamp(coreCount / 4, 2, 8);
          },
          "The number of threads that run replicas; see [Sizing](../operations/sizing.md#cores). It is fixed when the node joins.");

  public static final Setting<Integer> NETWORK_THREAD_COUNT =
      defineComputed(
          "network.threads",
          ofInteger(0, 64),
          "an eighth of the cores, from 1 to 8; 0 below 4 cores",
          config -> {
            int coreCount = config.getMachine().coreCount();
            return coreCount < 4 ? 0 : Math.clamp(coreCount / 8, 1, 8);
          },
          "The number of threads that serve the connections of clients and answer lookups from memory. With 0, the shards do this work.");

  public static final Setting<Long> MEMORY_BUDGET =
      defineComputed(
          "memory.budget",
          ofSize("0"),
          "75% of the heap less 128MiB, at least a quarter of the heap",
          config -> {
            // The collector runs constantly without a fifth of the heap, and the rest is for what
            // does not grow.
            long heapBytes = config.getMachine().heapBytes();
            return Math.max(heapBytes / 4, heapBytes / 4 * 3 - (128 << 20));
          },
          "The heap for the index, requests, caches and scans, which [share it by priority](metrics.md#memory-pools).");

  public static final Setting<Boolean> SHARDS_PINNED =
      define(
          "shards.pinned",
          SettingType.BOOLEAN,
          "true",
          "Whether each shard and each network thread gets a core to itself. Background work then runs only on idle cores until it is overdue. It needs Linux, no CPU quota, and a quarter of the cores left for other threads. It is suspended while other processes and the host of a VM take over 15% of the cores.");

  public static final Setting<Duration> SHUTDOWN_TIMEOUT =
      define(
          "shutdown.timeout",
          ofDuration("0"),
          "10s",
          "How long a stopping node waits for HTTP requests, and then how long it tries to hand over the buckets that it leads.");

  public static final Setting<Duration> SESSION_TIMEOUT =
      define(
          "session.timeout",
          ofDuration("1s"),
          "10m",
          "How long a bucket keeps results for retries. It counts from a client's last write, or from the creation of an idempotency key.");

  public static final Setting<Duration> SLOW_REQUEST_LATENCY =
      define(
          "log.slow-request-latency",
          ofDuration("1ms"),
          "250ms",
          "A traced write or lookup that spends this long in a shard is logged with its stages.");

  // Security

  public static final Setting<Optional<Path>> CREDENTIALS =
      define(
          "security.credentials",
          SettingType.PATH.toOptional(),
          "",
          "The directory with the node's `ca.crt`, `tls.crt` and `tls.key`. It turns on TLS and permissions on every port.");

  public static final Setting<Boolean> INSECURE =
      define(
          "security.insecure",
          SettingType.BOOLEAN,
          "false",
          "Whether the node may listen beyond loopback without credentials. `--insecure` sets it.");

  public static final Setting<Set<String>> REVOKED_CALLERS =
      define(
          "security.revoked",
          SettingType.NAMES,
          "",
          "The callers whose certificates and tokens are refused.");

  public static final Setting<Integer> MAX_CONNECTIONS =
      defineComputed(
          "max-connections",
          ofInteger(1, 1_000_000),
          "one per 64KiB of heap, at most " + TransportConfig.DEFAULT.maxConnections(),
          config ->
              Math.clamp(
                  config.getMachine().heapBytes() >> 16,
                  1,
                  TransportConfig.DEFAULT.maxConnections()),
          "The limit on client connections. Those of other nodes do not count.");

  // Controller

  public static final Setting<Duration> REPAIR_DELAY =
      define(
          "repair.delay",
          ofDuration("100ms"),
          "10m",
          "How long a node is down before its replicas are replaced.");

  public static final Setting<Integer> MAX_MOVES_PER_NODE =
      define(
          "repair.max-moves",
          ofInteger(1, 10_000),
          "8",
          "How many of a node's buckets may be moving at once, for draining or balancing. The replicas of a failed node are all replaced at once.");

  public static final Setting<Integer> CONTROLLER_REPLICA_COUNT =
      defineComputed(
          "controller.replicas",
          ofInteger(1, 9),
          "the number of `seeds`, from 3 to 9",
          config -> Math.clamp(config.get(SEEDS).size(), 3, 9),
          "The number of nodes that run the controller. It grows to this as nodes join.");

  public static final Setting<Integer> COMPLETE_NODE_COUNT =
      define(
          "controller.complete-nodes",
          ofInteger(1, 64),
          "16",
          "The number of nodes that store the placement of all buckets, including the nodes of the controller. The other nodes store only that of their own buckets.");

  public static final Setting<Integer> CONTROLLER_SNAPSHOT_ENTRIES =
      define(
          "controller.snapshot-entries",
          ofInteger(1, 1_000_000),
          "1000",
          "The number of entries after which the controller replaces its log with a snapshot.");

  public static final Setting<Boolean> BALANCE_ENABLED =
      define(
          "balance.enabled",
          SettingType.BOOLEAN,
          "true",
          "Whether replicas and leaders move to even out the nodes. Repair does not depend on it.");

  public static final Setting<Duration> LEADER_RETURN_DELAY =
      define(
          "balance.leader-delay",
          ofDuration("0"),
          "10s",
          "How long the preferred leader of a bucket must have been ready before it gets leadership back.");

  public static final Setting<Duration> LEADER_RETURN_RAMP =
      define(
          "balance.leader-ramp",
          ofDuration("0"),
          "50s",
          "The further time over which a restarted node gradually regains its buckets under load, while its JVM warms up.");

  public static final Setting<Duration> SLOW_NODE_DELAY =
      define(
          "balance.slow-node-delay",
          ofDuration("1ms"),
          "10ms",
          "A peer whose mean round trip is below this never counts as [slow](../operations/cluster.md#slow-nodes). Raise it if some nodes are that far from the others.");

  // WAL

  public static final Setting<Long> WAL_SEGMENT_SIZE =
      define("wal.segment-size", ofSize("64KiB"), "32MiB", "The size of one WAL file.");

  public static final Setting<Long> WAL_RETAINED_SIZE =
      define(
          "wal.retained-size",
          ofSize("0"),
          "4GiB",
          "The node's budget for WAL that is already tiered, which serves readers and replicas"
              + " that are slightly behind. It triples for the buckets of a follower that is down.");

  /**
   * A leader retains this many times as much for a follower that is down. One that returns behind
   * the log's start needs all of the log and a rebuild. See journal/fault-latency.md.
   */
  public static final int OUTAGE_RETENTION_FACTOR = 3;

  public static final Setting<Long> WAL_MAX_SIZE =
      define(
          "wal.max-size",
          ofSize("64KiB"),
          "64GiB",
          "The node's WAL size above which writes are refused.");

  public static final Setting<Boolean> WAL_COMPRESSION =
      defineComputed(
          "wal.compression",
          SettingType.BOOLEAN,
          "true, unless `wal.segment-size` or `wal.max-size` makes segments smaller than 8MiB",
          config ->
              // Each segment stores up to 32 KiB of symbols; see journal/wal-compression.md.
              Math.min(
                      config.get(WAL_SEGMENT_SIZE),
                      config.get(WAL_MAX_SIZE) / config.get(SHARD_COUNT) / 8)
                  >= 8 << 20,
          "Whether WAL entries are compressed. Turn it off if the shards are short of CPU time, and the disk has bandwidth to spare.");

  // Index

  // zstd sends fewer bytes, but takes more CPU on the server and in every reader. Turn it on where
  // the network limits the readers; see journal/fleet-runs.md.
  public static final Setting<Compression> STREAM_COMPRESSION =
      define(
          "stream.compression",
          SettingType.ofEnum(Compression.class),
          "lz4",
          "The compression of stream blocks. Choose zstd where readers are limited by the network and not by their CPU.");

  public static final Setting<Long> INDEX_MEMORY =
      defineComputed(
          "index.memory",
          ofSize("256KiB"),
          "what `memory.budget` leaves",
          config -> Long.MAX_VALUE,
          "A further limit on the index's write buffers, row caches and filters. Each shard gets at least 256KiB.");

  public static final Setting<Optional<Boolean>> INDEX_DIRECT_IO =
      defineComputed(
          "index.direct-io",
          SettingType.BOOLEAN.toOptional(),
          "true once the files exceed the memory outside the heap, or `index.memory`",
          config -> Optional.empty(),
          "Whether reads and writes of index files bypass the page cache.");

  // Turning it off saves about 0.3 µs of CPU time per flushed row, and doubles the files' size and
  // the bytes written; see journal/index-compression.md.
  public static final Setting<Boolean> INDEX_COMPRESSION =
      define(
          "index.compression",
          SettingType.BOOLEAN,
          "true",
          "Whether index files are compressed. Turn it off only if CPU is scarce and the disk has space and bandwidth to spare.");

  public static final Setting<Long> REBUILD_RATE =
      defineComputed(
          "index.rebuild-rate",
          ofSize("64KiB"),
          "unlimited",
          config -> Long.MAX_VALUE,
          "The bytes per second that a node receives for rebuilding indexes, and separately those that it sends. Without a limit, rebuilds use the spare capacity of the disk and the network.");

  public static final Setting<Integer> PEER_COPY_ROWS =
      define(
          "index.peer-copy-rows",
          ofInteger(0, Integer.MAX_VALUE),
          "1000",
          "An index that lacks at least this many changes is copied from peers instead of history.");

  // Audit

  public static final Setting<Boolean> AUDIT_ENABLED =
      define(
          "audit.enabled",
          SettingType.BOOLEAN,
          "true",
          "Whether the node continuously compares its replicas' indexes with history.");

  public static final Setting<Duration> AUDIT_INTERVAL =
      define(
          "audit.interval",
          ofDuration("100ms"),
          "1d",
          "The time between two audits of a replica, unless `audit.rate` makes a round take longer.");

  public static final Setting<Long> AUDIT_RATE =
      defineComputed(
          "audit.rate",
          ofSize("1KiB"),
          "2MiB per core, at most 64MiB",
          config -> Math.min(config.getMachine().coreCount(), 32) * (2L << 20),
          "The uncompressed bytes per second that a node's continuous audit reads from its indexes and from history.");

  // History

  public static final Setting<String> BLOB_LOCATION =
      defineComputed(
          "blob.location",
          SettingType.STRING,
          "required",
          config -> {
            throw new ConfigException("setting 'blob.location' is required");
          },
          "Where history is stored: `s3://BUCKET/PREFIX`, or a directory that all nodes and"
              + " clients share.");

  /** The system property with which a test keeps changes untiered for any time. */
  public static final String UNCAPPED_TIERING_PROPERTY = "lodestar.test.uncappedTieringInterval";

  public static final Setting<Duration> TIERING_INTERVAL =
      define(
          "tiering.interval",
          ofDuration("10ms").withMapper(Settings::capTieringInterval),
          "30s",
          "The longest time for which committed changes wait to be written to the blob store. A value above 90 s acts as 90 s, which keeps the lag of history within five minutes. With [many tables](../operations/history.md#many-tables), small ones wait longer.");

  public static final Setting<Long> TIERING_SIZE =
      define(
          "tiering.size",
          ofSize("4KiB"),
          "256MiB",
          "The uncompressed size of a table's changes at which a node writes them before"
              + " `tiering.interval` has passed. It is capped at a 16th of `wal.max-size`.");

  public static final Setting<Integer> TIERING_THREADS =
      defineComputed(
          "tiering.threads",
          ofInteger(1, 64),
          "half the cores and at most one per 256 MiB of heap, from 2 to 8",
          config ->
              Math.clamp(
                  Math.min(
                      config.getMachine().coreCount() / 2,
                      config.getMachine().heapBytes() / (256 << 20)),
                  2,
                  8),
          "The number of files that a node can write at once.");

  public static final Setting<Duration> HISTORY_PLAN_LIFETIME =
      define(
          "history.plan-lifetime",
          ofDuration("1s"),
          "1h",
          "How long superseded files stay readable. A query through the Iceberg catalog must end"
              + " within this time.");

  public static final Setting<Duration> HISTORY_DROP_RETENTION =
      define(
          "history.drop-retention",
          ofDuration("1s"),
          "7d",
          "How long a dropped table stays restorable. Time without a controller does not count.");

  public static final Setting<Duration> HISTORY_COMPACTION_INTERVAL =
      define(
          "history.compaction-interval",
          ofDuration("10ms"),
          "1h",
          "The longest time for which tiered files stay uncompacted.");

  public static final Setting<Long> HISTORY_FILE_SIZE =
      define(
          "history.file-size",
          ofSize("1KiB"),
          "512MiB",
          "The target size of compacted files and base files.");

  public static final Setting<Duration> HISTORY_BASE_INTERVAL =
      define(
          "history.base-interval",
          ofDuration("10ms"),
          "1h",
          "How long a changed bucket keeps its base, for each 50,000 of its rows. It does not apply to a bucket with over a million rows.");

  public static final Setting<Integer> HISTORY_BASE_MIN_CHANGES =
      define(
          "history.base-min-changes",
          ofInteger(1, Integer.MAX_VALUE),
          "1000000",
          "The least number of changes for which a bucket gets a new base before `history.base-interval`. The changes must also exceed its base in rows and in bytes.");

  public static final Setting<String> S3_ENDPOINT =
      define(
          "blob.s3.endpoint",
          SettingType.STRING,
          "",
          "The URL of an S3-compatible service other than Amazon's. Clients read from it too. For a service on several machines without a load balancer, list their URLs, separated by commas.");

  public static final Setting<String> S3_REGION =
      define(
          "blob.s3.region",
          SettingType.STRING,
          "",
          "The bucket's region. If none: `us-east-1` with an endpoint, else the AWS SDK's default.");

  public static final Setting<String> S3_ACCESS_KEY =
      defineSecret("blob.s3.access-key", "If none, the AWS SDK's default credentials are used.");

  public static final Setting<String> S3_SECRET_KEY =
      defineSecret("blob.s3.secret-key", "The secret of `blob.s3.access-key`.");

  private Settings() {}

  /** Returns all settings by name. */
  public static SortedMap<String, Setting<?>> getAll() {
    return Collections.unmodifiableSortedMap(ALL);
  }

  private static <T> Setting<T> define(
      String name, SettingType<T> type, String defaultText, String description) {
    T value = type.parser().apply(defaultText);
    String shownDefault = defaultText.isEmpty() ? "none" : "`" + defaultText + "`";
    return register(new Setting<>(name, type, shownDefault, config -> value, description, false));
  }

  private static <T> Setting<T> defineComputed(
      String name,
      SettingType<T> type,
      String defaultText,
      Function<ServerConfig, T> defaultValue,
      String description) {
    return register(new Setting<>(name, type, defaultText, defaultValue, description, false));
  }

  private static Setting<String> defineSecret(String name, String description) {
    return register(
        new Setting<>(name, SettingType.STRING, "none", config -> "", description, true));
  }

  private static <T> Setting<T> register(Setting<T> setting) {
    checkState(ALL.put(setting.name(), setting) == null, "'%s' is defined twice", setting.name());
    return setting;
  }

  /** The health reports a lag of three intervals plus 10 s, which must be below five minutes. */
  private static Duration capTieringInterval(Duration interval) {
    return Boolean.getBoolean(UNCAPPED_TIERING_PROPERTY)
        ? interval
        : Comparators.min(interval, Duration.ofSeconds(90));
  }
}
