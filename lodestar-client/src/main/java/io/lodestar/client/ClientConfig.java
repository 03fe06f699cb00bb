package io.lodestar.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.security.Credentials;
import io.lodestar.core.stream.StreamFrames;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a client.
 *
 * @param servers some nodes of the cluster; the client learns the others from them
 * @param credentialsDirectory turns on TLS; see {@link io.lodestar.core.security.Credentials}
 * @param requestTimeout how long a request is retried, counted from its submission
 * @param bufferBytes the limit on the memory of incomplete writes and lookups
 * @param maxRowsPerRequest the limit on the writes or lookups in one frame
 * @param writeCoalescingInterval the shortest time between two frames of writes to one shard while
 *     earlier writes await their results; an idle connection never waits
 * @param waitsForBuffer whether a thread waits when its request has no space in the buffer; if not,
 *     the request fails at once
 * @param priority the priority of all writes and lookups of the client
 * @param rack the {@code rack} setting of the nodes nearest to this client, whose replicas then
 *     serve its streams; empty to read from the leaders
 * @param leadershipProof how leaders are confirmed for the client's key lookups
 */
public record ClientConfig(
    List<Address> servers,
    @Nullable Path credentialsDirectory,
    Duration requestTimeout,
    int bufferBytes,
    int maxRowsPerRequest,
    Duration writeCoalescingInterval,
    boolean waitsForBuffer,
    Priority priority,
    String rack,
    LeadershipProof leadershipProof) {
  private static final int MIN_BUFFER_BYTES = 2 * Limits.MAX_OPERATION_BYTES;

  public ClientConfig {
    servers = List.copyOf(servers);
    checkArgument(!servers.isEmpty(), "the server list is empty");
    checkArgument(
        requestTimeout.toMillis() >= 1 && requestTimeout.toDays() < 365,
        "requestTimeout=%s is outside 1 ms..365 days",
        requestTimeout);
    checkArgument(
        bufferBytes >= MIN_BUFFER_BYTES,
        "bufferBytes=%s is below %s",
        bufferBytes,
        MIN_BUFFER_BYTES);
    checkArgument(
        rack.length() <= StreamFrames.MAX_RACK_LENGTH,
        "rack has %s characters; the limit is %s",
        rack.length(),
        StreamFrames.MAX_RACK_LENGTH);
    checkArgument(maxRowsPerRequest >= 1, "maxRowsPerRequest=%s is below 1", maxRowsPerRequest);
    checkArgument(
        !writeCoalescingInterval.isNegative(),
        "writeCoalescingInterval=%s is negative",
        writeCoalescingInterval);
  }

  /** Returns the defaults for {@code HOST:PORT[,HOST:PORT...]}. */
  public static ClientConfig of(String servers) {
    return of(
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .splitToStream(servers)
            .map(Address::parse)
            .toList());
  }

  public static ClientConfig of(List<Address> servers) {
    return new ClientConfig(
        servers,
        null,
        Duration.ofSeconds(30),
        64 << 20,
        4096,
        Duration.ofNanos(250_000),
        true,
        Priority.NORMAL,
        "",
        LeadershipProof.THREE_HOP);
  }

  public ClientConfig withCredentialsDirectory(@Nullable Path directory) {
    return new ClientConfig(
        servers,
        directory,
        requestTimeout,
        bufferBytes,
        maxRowsPerRequest,
        writeCoalescingInterval,
        waitsForBuffer,
        priority,
        rack,
        leadershipProof);
  }

  public ClientConfig withRequestTimeout(Duration timeout) {
    return new ClientConfig(
        servers,
        credentialsDirectory,
        timeout,
        bufferBytes,
        maxRowsPerRequest,
        writeCoalescingInterval,
        waitsForBuffer,
        priority,
        rack,
        leadershipProof);
  }

  public ClientConfig withBufferBytes(int byteCount) {
    return new ClientConfig(
        servers,
        credentialsDirectory,
        requestTimeout,
        byteCount,
        maxRowsPerRequest,
        writeCoalescingInterval,
        waitsForBuffer,
        priority,
        rack,
        leadershipProof);
  }

  public ClientConfig withMaxRowsPerRequest(int rowCount) {
    return new ClientConfig(
        servers,
        credentialsDirectory,
        requestTimeout,
        bufferBytes,
        rowCount,
        writeCoalescingInterval,
        waitsForBuffer,
        priority,
        rack,
        leadershipProof);
  }

  public ClientConfig withWriteCoalescingInterval(Duration interval) {
    return new ClientConfig(
        servers,
        credentialsDirectory,
        requestTimeout,
        bufferBytes,
        maxRowsPerRequest,
        interval,
        waitsForBuffer,
        priority,
        rack,
        leadershipProof);
  }

  public ClientConfig withWaitsForBuffer(boolean waits) {
    return new ClientConfig(
        servers,
        credentialsDirectory,
        requestTimeout,
        bufferBytes,
        maxRowsPerRequest,
        writeCoalescingInterval,
        waits,
        priority,
        rack,
        leadershipProof);
  }

  public ClientConfig withPriority(Priority newPriority) {
    return new ClientConfig(
        servers,
        credentialsDirectory,
        requestTimeout,
        bufferBytes,
        maxRowsPerRequest,
        writeCoalescingInterval,
        waitsForBuffer,
        newPriority,
        rack,
        leadershipProof);
  }

  public ClientConfig withRack(String name) {
    return new ClientConfig(
        servers,
        credentialsDirectory,
        requestTimeout,
        bufferBytes,
        maxRowsPerRequest,
        writeCoalescingInterval,
        waitsForBuffer,
        priority,
        name,
        leadershipProof);
  }

  public ClientConfig withLeadershipProof(LeadershipProof proof) {
    return new ClientConfig(
        servers,
        credentialsDirectory,
        requestTimeout,
        bufferBytes,
        maxRowsPerRequest,
        writeCoalescingInterval,
        waitsForBuffer,
        priority,
        rack,
        proof);
  }

  /** Loads the credentials, for an environment that several clients share. */
  public TransportConfig toTransportConfig() {
    return TransportConfig.DEFAULT.withCredentials(
        credentialsDirectory == null ? null : Credentials.load(credentialsDirectory));
  }
}
