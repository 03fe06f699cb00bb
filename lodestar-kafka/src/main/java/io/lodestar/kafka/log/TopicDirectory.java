package io.lodestar.kafka.log;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.kafka.table.EpochOffset;
import io.lodestar.kafka.table.ObservedTerms;
import io.lodestar.kafka.table.TableSource;
import io.lodestar.kafka.table.TopicName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntUnaryOperator;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the topics that a caller may read. Thread-safe. Its methods fail with the {@link
 * ApiException} that a response should carry.
 */
public final class TopicDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(TopicDirectory.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The cached batches have the columns of {@code schema}, or of a later one. */
  private record OpenTable(TableSource source, Schema schema, TopicLog rows, TopicLog envelopes) {
    TopicLog getLog(TopicName topic) {
      return topic.hasEnvelopes() ? envelopes : rows;
    }
  }

  private final Lodestar client;
  private final LogResources resources;
  private final ObservedTerms terms;
  private final Map<String, OpenTable> tables = new ConcurrentHashMap<>();

  public TopicDirectory(Lodestar client, LogResources resources, ObservedTerms terms) {
    this.terms = terms;
    this.client = client;
    this.resources = resources;
  }

  /** Converts a failure of the cluster. Clients retry after any but a missing table or grant. */
  public static ApiException convertFailure(Throwable failure) {
    ErrorCode code = failure instanceof LodestarException e ? e.getCode() : ErrorCode.UNAVAILABLE;
    if (code == ErrorCode.NOT_FOUND) {
      return new UnknownTopicOrPartitionException(failure.getMessage());
    }
    LOG.warn("A call to the cluster failed: {}", failure.toString());
    return code == ErrorCode.PERMISSION_DENIED
        ? new TopicAuthorizationException(failure.getMessage())
        : new LeaderNotAvailableException(failure.toString());
  }

  public List<TableInfo> listTables(Caller caller) {
    return await(client.getAdmin().listTablesAsync()).stream()
        .filter(table -> caller.hasPermission(Permission.READ, table.name()))
        .toList();
  }

  /** Opens the tables that have not been used yet, and returns both topics of each. */
  public List<TopicLog> listTopics(Caller caller) {
    List<TopicLog> logs = new ArrayList<>();
    for (TableInfo table : listTables(caller)) {
      for (TopicName name : TopicName.listTopics(table.name())) {
        TopicLog log = getTopic(name.toString(), caller);
        boolean isCurrent = log.getSource().getInfo().uuid().equals(table.uuid());
        logs.add(isCurrent ? log : openTopic(name.toString(), caller));
      }
    }
    return logs;
  }

  /** Maps the buckets of {@code table} to the epochs that are known without asking the leaders. */
  public IntUnaryOperator getKnownEpochs(TableInfo table) {
    OpenTable known = tables.get(table.name());
    return known != null && known.source().getInfo().uuid().equals(table.uuid())
        ? known.source()::getKnownEpoch
        : _ -> EpochOffset.UNKNOWN_EPOCH;
  }

  /** Returns the topic of the table that had the name when it was last opened. */
  public TopicLog getTopic(String name, Caller caller) {
    TopicName topic = authorizeTopic(name, caller);
    OpenTable table = tables.get(topic.table());
    return table == null || table.source().isObsolete() || !table.source().hasName(topic.table())
        ? openTopic(name, caller)
        : table.getLog(topic);
  }

  /** Asks the cluster which table has the name now. */
  public TopicLog openTopic(String name, Caller caller) {
    TopicName topic = authorizeTopic(name, caller);
    Table table;
    try {
      table = await(client.openTableAsync(topic.table()));
    } catch (UnknownTopicOrPartitionException e) {
      tables.remove(topic.table());
      throw e;
    }
    // Topic names and grants are case-sensitive.
    if (!table.getInfo().name().equals(topic.table())) {
      throw newUnknownTopicException(name);
    }
    return tables.compute(topic.table(), (_, known) -> updateTopics(known, table)).getLog(topic);
  }

  /** After a change of the columns, a new consumer must not get batches with the earlier ones. */
  private OpenTable updateTopics(@Nullable OpenTable known, Table table) {
    TableInfo info = table.getInfo();
    if (known == null
        || known.source().isObsolete()
        || !known.source().getInfo().uuid().equals(info.uuid())) {
      return createTopics(new TableSource(table, terms), info);
    }
    if (known.schema().equals(info.schema())) {
      return known;
    }
    known.rows().closePartitions();
    known.envelopes().closePartitions();
    return createTopics(known.source(), info);
  }

  private OpenTable createTopics(TableSource source, TableInfo info) {
    return new OpenTable(
        source,
        info.schema(),
        new TopicLog(new TopicName(info.name(), false), source, resources),
        new TopicLog(new TopicName(info.name(), true), source, resources));
  }

  private static TopicName authorizeTopic(String name, Caller caller) {
    TopicName topic = TopicName.parse(name);
    if (topic == null) {
      throw newUnknownTopicException(name);
    }
    if (!caller.hasPermission(Permission.READ, topic.table())) {
      throw new TopicAuthorizationException(caller.formatDenial(Permission.READ, topic.table()));
    }
    return topic;
  }

  private static ApiException newUnknownTopicException(String name) {
    return new UnknownTopicOrPartitionException("no table has the topic '" + name + "'");
  }

  private static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw convertFailure(requireNonNull(e.getCause()));
    } catch (TimeoutException e) {
      throw convertFailure(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw convertFailure(e);
    }
  }
}
