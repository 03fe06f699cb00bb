package io.lodestar.flink.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.plan.OperatorDescription;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.flink.api.dag.Transformation;

/**
 * A hash of the SQL operators before a sink, and of the columns that it writes. It omits what a job
 * may change when it resumes: parallelism, options, DataStream code, and unused columns.
 */
final class PlanFingerprint {
  private static final Pattern IGNORED_TEXT =
      Pattern.compile(
          // The planner's counters, and the attributes that only options or unused columns change.
          "^\\[\\d+]:|(?<=\\$cor)\\d+|\\$\\d+(?=\\*)|, hints=\\[.*|, (project|metadata|idletimeout|watermarkEmitStrategy|async|retry)=\\[[^]]*]",
          Pattern.DOTALL);

  private final Map<Integer, Long> hashesById = new HashMap<>();

  private PlanFingerprint() {}

  static long computeFingerprint(
      Transformation<?> input, TableBinding binding, int[] writtenFields) {
    var fingerprint = new PlanFingerprint();
    Hasher hasher = Hashing.sha256().newHasher().putString(binding.tableName(), UTF_8);
    Arrays.stream(writtenFields)
        .mapToObj(binding.rowType().getFieldNames()::get)
        .forEach(name -> hasher.putString("," + name, UTF_8));
    Transformation<?> node = input;
    while (UpstreamGraph.forwardsRows(node)
        && node.getInputs().size() == 1
        && !UpstreamGraph.isMaterializer(node)) {
      node = node.getInputs().get(0);
    }
    var operator = OperatorDescription.of(node);
    List<String> expressions = operator.getExpressions();
    if (operator.kind().equals("Calc") && expressions.size() == binding.rowType().getFieldCount()) {
      // The last projection gains a null for each column that is added to the sink's table.
      Arrays.stream(writtenFields)
          .forEach(field -> hasher.putString(expressions.get(field) + ",", UTF_8));
      hasher.putString(operator.getAttribute("where"), UTF_8);
      hasher.putString(operator.listStringLiterals().toString(), UTF_8);
      node = node.getInputs().get(0);
    } else {
      hasher.putString(UpstreamGraph.getColumnNames(node).toString(), UTF_8);
    }
    return hasher.putLong(fingerprint.hashOperator(node)).hash().asLong();
  }

  private long hashOperator(Transformation<?> node) {
    Long hash = hashesById.get(node.getId());
    if (hash == null) {
      hash = computeHash(node);
      hashesById.put(node.getId(), hash);
    }
    return hash;
  }

  private long computeHash(Transformation<?> node) {
    var operator = OperatorDescription.of(node);
    List<Transformation<?>> inputs = node.getInputs();
    if (inputs.size() == 1 && operator.kind().matches("|Exchange|MiniBatchAssigner")) {
      return hashOperator(inputs.get(0));
    }
    Hasher hasher = Hashing.sha256().newHasher();
    if (!operator.kind().isEmpty()) {
      String text = IGNORED_TEXT.matcher(node.getDescription()).replaceAll("");
      if (operator.kind().equals("TableSourceScan")) {
        // The planner reorders a scan's fields once its table has an unused column.
        text =
            text.replace("fields=[" + operator.getAttribute("fields") + "]", "")
                + new TreeSet<>(operator.getColumnNames());
      }
      hasher.putString(text, UTF_8);
    }
    for (Transformation<?> input : inputs) {
      hasher.putLong(hashOperator(input));
      // Projections and aggregates name their input's columns. Others store them by index.
      if (!operator.kind().matches("|Calc|\\w*GroupAggregate")) {
        hasher.putString(UpstreamGraph.getColumnNames(input).toString(), UTF_8);
      }
    }
    return hasher.hash().asLong();
  }
}
