package io.lodestar.kafka.group;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.core.security.Caller;
import io.lodestar.kafka.cluster.GatewayMembership;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The groups that this gateway coordinates. Each caller has its own, so that none can join or block
 * another's. Thread-safe.
 */
public final class GroupDirectory {
  private static final int MAX_GROUP_COUNT = 10_000;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(2).toNanos();

  private record GroupKey(String id, String owner) {}

  /** A group, from its first request until it is idle or gets another coordinator. */
  static final class LocalGroup {
    final String id;
    final String owner;
    final GroupMembers members;
    final GroupOffsets offsets;
    private long lastRequestNanos;

    private LocalGroup(GroupKey key) {
      id = key.id();
      owner = key.owner();
      members = new GroupMembers(id);
      offsets = new GroupOffsets(members);
    }
  }

  private final GatewayMembership membership;
  private final Map<GroupKey, LocalGroup> groups = new HashMap<>();

  public GroupDirectory(GatewayMembership membership) {
    this.membership = membership;
  }

  /** Removes groups until the process ends. */
  public void startCleanup() {
    Thread.ofVirtual()
        .start(
            () -> {
              while (true) {
                removeUnusedGroups();
                Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
              }
            });
  }

  boolean isCoordinator(String groupId) {
    return membership.getCoordinator(groupId).equals(membership.getSelf());
  }

  void checkCoordinator(String groupId) {
    GroupReader.checkGroupId(groupId);
    if (!isCoordinator(groupId)) {
      throw Errors.NOT_COORDINATOR.exception();
    }
  }

  /** Returns the group of a request that only a member may send. */
  LocalGroup getGroup(String groupId, Caller caller) {
    LocalGroup group = findGroup(groupId, caller);
    if (group == null) {
      throw Errors.UNKNOWN_MEMBER_ID.exception();
    }
    return group;
  }

  synchronized LocalGroup getOrCreateGroup(String groupId, Caller caller) {
    LocalGroup group = findGroup(groupId, caller);
    if (group == null) {
      if (groups.size() >= MAX_GROUP_COUNT) {
        throw new PolicyViolationException(
            "the gateway coordinates " + groups.size() + " groups, which is its limit");
      }
      var key = new GroupKey(groupId, caller.name());
      group = new LocalGroup(key);
      group.lastRequestNanos = System.nanoTime();
      groups.put(key, group);
    }
    return group;
  }

  public int countActiveGroups() {
    return listActiveGroups().size();
  }

  /** Returns the groups of all callers that have members. */
  synchronized List<LocalGroup> listActiveGroups() {
    return groups.values().stream().filter(group -> !group.members.isEmpty()).toList();
  }

  private synchronized @Nullable LocalGroup findGroup(String groupId, Caller caller) {
    checkCoordinator(groupId);
    LocalGroup group = groups.get(new GroupKey(groupId, caller.name()));
    if (group == null || group.members.isClosed()) {
      return null;
    }
    group.lastRequestNanos = System.nanoTime();
    return group;
  }

  private synchronized void removeUnusedGroups() {
    long nowNanos = System.nanoTime();
    for (LocalGroup group : groups.values()) {
      if (!isCoordinator(group.id)
          || (nowNanos - group.lastRequestNanos > IDLE_TIMEOUT_NANOS && group.members.isEmpty())) {
        group.members.close();
      }
    }
    groups.values().removeIf(group -> group.members.isClosed());
  }
}
