package io.lodestar.server.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits one bucket. The first pass gives the verdicts. If a view differs, further passes narrow
 * the keys to the cells that differ, until they are few enough to be listed and compared.
 */
final class BucketAudit {
  private static final Logger LOG = LoggerFactory.getLogger(BucketAudit.class);
  private static final int MAX_REPORTED_KEY_COUNT = 100;

  /** Runs a pass over a sample. */
  private final Function<KeySample, CompletableFuture<AuditPass.Result>> passes;

  BucketAudit(Function<KeySample, CompletableFuture<AuditPass.Result>> passes) {
    this.passes = passes;
  }

  CompletableFuture<AuditRpcs.BucketReport> run() {
    return passes
        .apply(KeySample.ALL)
        .thenCompose(
            verdicts ->
                narrowDifferences(KeySample.ALL, verdicts)
                    .exceptionally(
                        failure -> {
                          LOG.warn(
                              "An audit cannot name the keys that differ: {}", failure.toString());
                          return verdicts;
                        })
                    .thenApply(
                        listing ->
                            new AuditRpcs.BucketReport(
                                verdicts.views().stream()
                                    .map(view -> createReport(view, verdicts, listing))
                                    .toList())));
  }

  private CompletableFuture<AuditPass.Result> narrowDifferences(
      KeySample sample, AuditPass.Result result) {
    // Each view gets a share of the cells, so that one that is wholly wrong hides no other's keys.
    int share = Math.max(1, KeySample.MAX_SUFFIX_COUNT / result.views().size());
    int[] cells =
        result.views().stream()
            .flatMapToInt(view -> findDifferentCells(view, result).limit(share))
            .distinct()
            .toArray();
    if (cells.length == 0 || sample.listsRows()) {
      return completedFuture(result);
    }
    long rowCount =
        result.views().stream()
            .map(AuditPass.View::digest)
            .filter(Objects::nonNull)
            .mapToLong(Digest::rowCount)
            .max()
            .orElse(0);
    for (Digest digest : result.streamDigests().values()) {
      rowCount = Math.max(rowCount, digest.rowCount());
    }
    KeySample narrower = sample.narrowTo(cells, rowCount);
    return passes.apply(narrower).thenCompose(next -> narrowDifferences(narrower, next));
  }

  private static IntStream findDifferentCells(AuditPass.View view, AuditPass.Result result) {
    Digest digest = view.digest();
    return digest == null
        ? IntStream.empty()
        : digest.findDifferentCells(getStreamDigest(view, result));
  }

  private static Digest getStreamDigest(AuditPass.View view, AuditPass.Result result) {
    return requireNonNull(result.streamDigests().get(view.endOffset()));
  }

  private static AuditRpcs.ViewReport createReport(
      AuditPass.View view, AuditPass.Result verdicts, AuditPass.Result listing) {
    Digest digest = view.digest();
    if (digest == null) {
      return new AuditRpcs.ViewReport(
          view.nodeId(), AuditRpcs.Status.UNAVAILABLE, 0, 0, List.of(), view.error());
    }
    boolean isEqual = findDifferentCells(view, verdicts).findAny().isEmpty();
    List<AuditRpcs.KeyDifference> keys = new ArrayList<>();
    for (AuditPass.View listed : listing.views()) {
      if (!isEqual && listed.nodeId() == view.nodeId() && listed.digest() != null) {
        listed.digest().findDifferentKeys(getStreamDigest(listed, listing)).stream()
            .limit(MAX_REPORTED_KEY_COUNT)
            .forEach(keys::add);
      }
    }
    return new AuditRpcs.ViewReport(
        view.nodeId(),
        isEqual ? AuditRpcs.Status.EQUAL : AuditRpcs.Status.DIFFERENT,
        view.endOffset(),
        digest.rowCount(),
        keys,
        null);
  }
}
