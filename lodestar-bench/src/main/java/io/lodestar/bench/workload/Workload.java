package io.lodestar.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A validated workload. {@code docs/reference/benchmark.md} describes each field. */
public record Workload(
    String name,
    Duration warmup,
    Duration duration,
    Duration interval,
    Clients clients,
    Load writes,
    Load lookups,
    Burst burst,
    double ramp,
    Steps steps,
    List<WorkloadTable> tables,
    List<ReaderGroup> readers,
    Limits limits,
    Checks checks,
    ClusterLayout cluster,
    List<Fault> faults) {
  private static final double INITIAL_RATE_FACTOR = 0.1;
  private static final double WARMUP_RISE_SHARE = 2.0 / 3;

  public Workload {
    checkArgument(duration.toSeconds() >= 1, "duration must be at least 1s");
    checkArgument(interval.toSeconds() >= 1, "interval must be at least 1s");
    checkArgument(ramp >= 0, "ramp=%s must not be negative", ramp);
    checkArgument(!tables.isEmpty(), "tables must not be empty");
    checkArgument(
        tables.stream().map(WorkloadTable::name).distinct().count() == tables.size(),
        "table names must be distinct");
    checkArgument(
        tables.stream().map(table -> table.perTransaction() > 0).distinct().count() == 1,
        "per_transaction must be positive in all tables or in none");
    checkArgument(
        steps.rates().isEmpty() || (writes.rate() > 0 && !writes.closedLoop()),
        "steps.rates needs open-loop writes");
    checkArgument(writes.perWrite() == 0, "per_write applies to lookups, not to writes");
    checkArgument(
        lookups.perWrite() == 0 || (writes.rate() > 0 && !writes.closedLoop()),
        "lookups.per_write needs open-loop writes");
    checkArgument(
        writes.isEnabled() || lookups.isEnabled(), "neither writes nor lookups have a rate");
    for (ReaderGroup group : readers) {
      for (WorkloadTable table : tables) {
        checkArgument(
            group.projection() == null || table.projections().containsKey(group.projection()),
            "table %s has no projection named %s",
            table.name(),
            group.projection());
      }
    }
    for (Fault fault : faults) {
      checkArgument(
          fault.at().plus(fault.duration()).compareTo(duration) <= 0,
          "the fault at %ss lasts beyond duration=%ss",
          fault.at().toSeconds(),
          duration.toSeconds());
      checkArgument(
          fault.node() <= cluster.nodes(),
          "a fault names node %s, but cluster.nodes=%s",
          fault.node(),
          cluster.nodes());
    }
  }

  /** The clients that write and look up. A {@code threads} of 0 is chosen from the core count. */
  public record Clients(
      int count,
      int threads,
      boolean pinned,
      boolean realTime,
      int maxRowsPerRequest,
      Map<String, String> options) {

    public Clients {
      checkArgument(count >= 1, "count=%s must be at least 1", count);
      checkArgument(threads >= 0, "threads=%s must not be negative", threads);
      checkArgument(maxRowsPerRequest >= 1, "max_rows_per_request must be at least 1");
    }
  }

  /** The arrivals of writes or of lookups. {@code maxInFlight} counts rows per client. */
  public record Load(
      double rate, double perWrite, boolean closedLoop, int batchSize, int maxInFlight) {
    public Load {
      checkArgument(rate >= 0 && perWrite >= 0, "rate and per_write must not be negative");
      checkArgument(
          batchSize >= 1 && batchSize <= maxInFlight,
          "batch_size=%s must be between 1 and max_in_flight=%s",
          batchSize,
          maxInFlight);
    }

    public boolean isEnabled() {
      return rate > 0 || perWrite > 0 || closedLoop;
    }
  }

  /** Multiplies the rates by {@code factor} for the last {@code duration} of every period. */
  public record Burst(Duration every, Duration duration, double factor) {
    public Burst {
      checkArgument(factor > 0, "factor=%s must be positive", factor);
      checkArgument(
          every.isPositive() && duration.compareTo(every) <= 0,
          "every must be positive and at least as long as duration");
    }

    public boolean isActive(long elapsedNanos) {
      long periodNanos = every.toNanos();
      return elapsedNanos % periodNanos >= periodNanos - duration.toNanos();
    }

    public double getFactor(long elapsedNanos) {
      return isActive(elapsedNanos) ? factor : 1;
    }
  }

  /**
   * Further write rates, each for {@code duration}, which follow the comparison of the measured
   * load. They end after the first with a failed request, or whose requests and readers need more
   * than {@code maxBacklog} after its end.
   */
  public record Steps(List<Long> rates, Duration duration, Duration maxBacklog) {
    public Steps {
      checkArgument(rates.stream().allMatch(rate -> rate > 0), "rates=%s must be positive", rates);
      checkArgument(duration.toSeconds() >= 1, "duration must be at least 1s");
    }
  }

  /** Where a reader starts. */
  public enum Start {
    /** At the end of each bucket. Only these readers measure delivery latency. */
    LATEST,
    /** At the first change; the reader then follows the table. */
    EARLIEST,
    /** At the first change; the reader starts over whenever it reaches the end of cold history. */
    HISTORY
  }

  /**
   * Identical readers of every table.
   *
   * @param projection the name of a projection in each table, or null for all columns
   * @param speed for {@link Start#HISTORY}, a multiple of the write rate, or 0 for no limit
   * @param parts the number of processes among which each reader is split by bucket
   */
  public record ReaderGroup(
      int count, @Nullable String projection, Start start, double speed, int parts) {
    public ReaderGroup {
      checkArgument(
          parts == 1 || (parts > 1 && start != Start.HISTORY),
          "parts=%s must be at least 1, and 1 for a reader of history",
          parts);
      checkArgument(count >= 0 && speed >= 0, "count and speed must not be negative");
    }
  }

  /**
   * What must hold in every interval. A null latency is not limited.
   *
   * @param requestStall the limit on the latency of any write or lookup of the run
   * @param stolenRatio the share of the server cores' time above which a period's latencies are not
   *     judged
   * @param recoveryTime if not null, latencies are evaluated per {@code window} instead of per
   *     interval, and not for this long after each fault begins
   */
  public record Limits(
      @Nullable Duration lookupP99,
      @Nullable Duration lookupP999,
      @Nullable Duration writeP99,
      @Nullable Duration deliveryP99,
      @Nullable Duration historyLag,
      @Nullable Duration requestStall,
      double failedRatio,
      Duration dispatchLagP99,
      double stolenRatio,
      @Nullable Duration recoveryTime,
      Duration window) {
    public Limits {
      checkArgument(window.toSeconds() >= 1, "window must be at least 1s");
    }

    public boolean hasLatencyLimit() {
      return lookupP99 != null || lookupP999 != null || writeP99 != null || deliveryP99 != null;
    }
  }

  /**
   * The settings of the promise checkers.
   *
   * @param verifiers the number of processes among which one verifier is split, or 0 for a whole
   *     one in each process that has clients
   * @param maxScannedBuckets the size of the random sample of buckets that a history query or the
   *     final scan covers, or 0 for all
   * @param keepTables whether a correct run leaves its tables on a cluster that it did not start
   */
  public record Checks(
      boolean enabled,
      int threads,
      int verifiers,
      int maxScannedBuckets,
      int maxTrackedKeys,
      int finalLookups,
      boolean finalScan,
      boolean keepTables,
      Duration timeout) {
    public Checks {
      checkArgument(
          verifiers >= 0 && maxScannedBuckets >= 0,
          "verifiers and max_scanned_buckets must not be negative");
      checkArgument(threads >= 1, "threads=%s must be at least 1", threads);
      checkArgument(
          maxTrackedKeys >= 1 && maxTrackedKeys <= 500_000_000,
          "max_tracked_keys=%s must be between 1 and 500000000",
          maxTrackedKeys);
    }
  }

  /** Returns the workload of one of the {@link #steps}: a single interval without a warm-up. */
  public Workload createStep(long writeRate) {
    return new Workload(
        name,
        Duration.ZERO,
        steps.duration(),
        steps.duration(),
        clients,
        new Load((double) writeRate, 0, false, writes.batchSize(), writes.maxInFlight()),
        lookups,
        burst,
        0,
        new Steps(List.of(), steps.duration(), steps.maxBacklog()),
        tables,
        readers,
        limits,
        checks,
        cluster,
        List.of());
  }

  /** Returns whether each request of {@link #writes} is a transaction. */
  public boolean hasTransactions() {
    return tables.getFirst().perTransaction() > 0;
  }

  /** Returns the rows per second that an open loop writes. */
  public double getRowRate() {
    return writes.rate()
        * Math.max(1, tables.stream().mapToInt(WorkloadTable::perTransaction).sum());
  }

  public double getLookupRate() {
    return lookups.perWrite() > 0 ? lookups.perWrite() * writes.rate() : lookups.rate();
  }

  /**
   * Returns the multiple of the rates that applies {@code elapsedNanos} after the warm-up began.
   */
  public double getRateFactor(long elapsedNanos) {
    long intervalIndex = Math.max(0, elapsedNanos - warmup.toNanos()) / interval.toNanos();
    return burst.getFactor(elapsedNanos)
        * (1 + ramp * (double) intervalIndex)
        * getWarmupFactor(elapsedNanos);
  }

  /**
   * Rates rise during most of the warm-up, because code that is not compiled yet is much slower.
   */
  public double getWarmupFactor(long elapsedNanos) {
    double riseNanos = WARMUP_RISE_SHARE * (double) warmup.toNanos();
    return elapsedNanos >= riseNanos
        ? 1
        : INITIAL_RATE_FACTOR + (1 - INITIAL_RATE_FACTOR) * Math.max(0, elapsedNanos) / riseNanos;
  }

  public long getKeyCount() {
    return tables.stream().mapToLong(WorkloadTable::keys).sum();
  }

  /** Returns the highest fraction of all requests that goes to {@code table} at any time. */
  public double getShare(WorkloadTable table) {
    return Math.max(getShare(table, /* isBurst= */ false), getShare(table, /* isBurst= */ true));
  }

  private double getShare(WorkloadTable table, boolean isBurst) {
    return table.getWeight(isBurst)
        / tables.stream().mapToDouble(other -> other.getWeight(isBurst)).sum();
  }

  /** Estimates the writes after the preload, to size the checkers and the disk. */
  public long estimateWriteCount() {
    double closedLoopRate = 2_000_000;
    double burstShare = (double) burst.duration().toNanos() / burst.every().toNanos();
    double rate =
        getRowRate()
            * (1 + burstShare * (burst.factor() - 1))
            * (1 + ramp * (double) duration.toNanos() / (double) interval.toNanos() / 2);
    return (long)
            ((writes.closedLoop() ? closedLoopRate : rate) * warmup.plus(duration).toSeconds())
        + steps.rates().stream()
            .map(this::createStep)
            .mapToLong(Workload::estimateWriteCount)
            .sum();
  }
}
