package io.lodestar.core.admin;

import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The cluster's health.
 *
 * @param controllerLeaderId the node that leads the controller, or {@link NodeInfo#NO_NODE} if the
 *     answering node reached no leader and asked the other nodes itself
 * @param tables those that the caller may describe or monitor
 * @param health that of the worst problem
 * @param problems most severe first
 * @param advice what an operator can do for the groups that have no leader
 */
public record ClusterStatus(
    UUID clusterId,
    long metadataVersion,
    int controllerLeaderId,
    List<NodeStatus> nodes,
    List<TableStatus> tables,
    ClusterHealth health,
    List<HealthProblem> problems,
    List<String> advice,
    UpgradeStatus upgrade) {

  public int countBuckets(BucketHealth condition) {
    return tables.stream().mapToInt(table -> table.countBuckets(condition)).sum();
  }

  /** Returns the messages about buckets or a controller without a leader, and then the advice. */
  public List<String> warnings() {
    return Stream.concat(
            problems.stream()
                .filter(
                    problem ->
                        problem.kind() == HealthProblem.Kind.NO_LEADER
                            || problem.kind() == HealthProblem.Kind.NO_CONTROLLER)
                .map(HealthProblem::message),
            advice.stream())
        .toList();
  }

  /** Returns this status with only the tables that {@code caller} may describe or monitor. */
  public ClusterStatus restrictTo(Caller caller) {
    Predicate<String> isVisible =
        name -> caller.canDescribe(name) || caller.hasPermission(Permission.MONITOR, name);
    return new ClusterStatus(
        clusterId,
        metadataVersion,
        controllerLeaderId,
        nodes,
        tables.stream().filter(table -> isVisible.test(table.name())).toList(),
        health,
        problems.stream()
            .map(
                problem ->
                    new HealthProblem(
                        problem.kind(),
                        problem.message(),
                        problem.tables().stream().filter(isVisible).toList()))
            .toList(),
        advice,
        upgrade);
  }
}
