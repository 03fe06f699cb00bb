package io.lodestar.kafka.group;

import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Grant;
import io.lodestar.core.security.Permission;
import io.lodestar.kafka.group.GroupDirectory.LocalGroup;
import io.lodestar.kafka.log.TopicDirectory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeGroupsResponse;
import org.apache.kafka.common.requests.RequestContext;

/**
 * Answers ListGroups, DescribeGroups and DeleteGroups. A named reader without members is an empty
 * group. Only a group's own caller and the cluster's administrators see its members.
 */
public final class GroupAdminHandler {
  private final GroupDirectory groups;
  private final TopicDirectory topics;

  public GroupAdminHandler(GroupDirectory groups, TopicDirectory topics) {
    this.groups = groups;
    this.topics = topics;
  }

  /** Lists the groups that this gateway coordinates. Clients ask every gateway. */
  public ListGroupsResponseData handleList(
      ListGroupsRequestData request, RequestContext context, Caller caller) {
    var response = new ListGroupsResponseData();
    Map<String, String> states = new TreeMap<>();
    try {
      topics.listTopics(caller).stream()
          .filter(log -> !log.getName().hasEnvelopes())
          .flatMap(log -> log.getSource().openReaders(null).listNames().stream())
          .map(GroupReader::toGroupId)
          .filter(groups::isCoordinator)
          .forEach(groupId -> states.put(groupId, GroupState.EMPTY.toString()));
    } catch (RuntimeException e) {
      return response.setErrorCode(GroupErrors.convertFailure("*", e).code());
    }
    listVisibleGroups(caller)
        .forEach(group -> states.put(group.id, group.members.describeGroup(context).groupState()));
    states.forEach(
        (groupId, state) -> {
          List<String> filter = request.statesFilter();
          if (filter.isEmpty() || filter.stream().anyMatch(state::equalsIgnoreCase)) {
            response
                .groups()
                .add(
                    new ListGroupsResponseData.ListedGroup()
                        .setGroupId(groupId)
                        .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                        .setGroupState(state));
          }
        });
    return response;
  }

  public DescribeGroupsResponseData handleDescribe(
      DescribeGroupsRequestData request, RequestContext context, Caller caller) {
    var response = new DescribeGroupsResponseData();
    for (String groupId : request.groups()) {
      try {
        response.groups().add(describeGroup(groupId, context, caller));
      } catch (RuntimeException e) {
        Errors error = GroupErrors.convertFailure(groupId, e);
        response.groups().add(DescribeGroupsResponse.groupError(groupId, error));
      }
    }
    return response;
  }

  public DeleteGroupsResponseData handleDelete(DeleteGroupsRequestData request, Caller caller) {
    var response = new DeleteGroupsResponseData();
    for (String groupId : request.groupsNames()) {
      var result = new DeleteGroupsResponseData.DeletableGroupResult().setGroupId(groupId);
      try {
        deleteGroup(groupId, caller);
      } catch (RuntimeException e) {
        result.setErrorCode(GroupErrors.convertFailure(groupId, e).code());
      }
      response.results().add(result);
    }
    return response;
  }

  private DescribedGroup describeGroup(String groupId, RequestContext context, Caller caller) {
    groups.checkCoordinator(groupId);
    return listVisibleGroups(caller)
        .filter(group -> group.id.equals(groupId))
        .findAny()
        .map(group -> group.members.describeGroup(context))
        .orElseGet(
            () ->
                listReaders(groupId, caller).isEmpty()
                    ? new DescribedGroup()
                        .setGroupId(groupId)
                        .setGroupState(GroupState.DEAD.toString())
                    : new DescribedGroup()
                        .setGroupId(groupId)
                        .setGroupState(GroupState.EMPTY.toString())
                        .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE));
  }

  private void deleteGroup(String groupId, Caller caller) {
    groups.checkCoordinator(groupId);
    List<GroupReader> readers = listReaders(groupId, caller);
    if (readers.isEmpty()) {
      throw Errors.GROUP_ID_NOT_FOUND.exception();
    }
    if (!readers.stream().allMatch(GroupReader::isCallerAdmin)) {
      throw Errors.GROUP_AUTHORIZATION_FAILED.exception();
    }
    if (groups.listActiveGroups().stream().anyMatch(group -> group.id.equals(groupId))) {
      throw Errors.NON_EMPTY_GROUP.exception();
    }
    readers.forEach(reader -> reader.openStore().deleteReader(reader.getName()));
  }

  private List<GroupReader> listReaders(String groupId, Caller caller) {
    return topics.listTopics(caller).stream()
        .map(log -> new GroupReader(groupId, log, caller))
        .filter(reader -> reader.findSnapshot().exists())
        .toList();
  }

  private Stream<LocalGroup> listVisibleGroups(Caller caller) {
    boolean isAdmin = caller.hasPermission(Permission.ADMIN, Grant.ALL_TABLES);
    return groups.listActiveGroups().stream()
        .filter(group -> isAdmin || group.owner.equals(caller.name()));
  }
}
