package io.lodestar.kafka.group;

import io.lodestar.client.LodestarException;
import io.lodestar.core.runtime.FutureFailures;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the failures of group requests. Their responses have no message, so it logs those. */
final class GroupErrors {
  private static final Logger LOG = LoggerFactory.getLogger(GroupErrors.class);

  private GroupErrors() {}

  /** Throws {@code failure} again if it is neither Kafka's nor the cluster's. */
  static Errors convertFailure(String groupId, RuntimeException failure) {
    Throwable cause = FutureFailures.unwrapFailure(failure);
    Errors error =
        switch (cause) {
          case ApiException known -> Errors.forException(known);
          case LodestarException cluster ->
              switch (cluster.getCode()) {
                case PERMISSION_DENIED -> Errors.GROUP_AUTHORIZATION_FAILED;
                case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
                case INVALID_ARGUMENT, FAILED_PRECONDITION -> Errors.POLICY_VIOLATION;
                default -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
              };
          default -> throw failure;
        };
    if (cause instanceof LodestarException || error == Errors.POLICY_VIOLATION) {
      LOG.warn("Refusing a request of group '{}': {}", groupId, cause.getMessage());
    }
    // Only this error makes all clients repeat a group request.
    return error == Errors.LEADER_NOT_AVAILABLE ? Errors.COORDINATOR_LOAD_IN_PROGRESS : error;
  }
}
