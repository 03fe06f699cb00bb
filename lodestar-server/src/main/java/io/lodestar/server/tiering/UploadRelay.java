package io.lodestar.server.tiering;

import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.history.store.StoreProbe;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has another node upload the files of buckets without followers, while this node cannot use the
 * blob store. Used on the control loop.
 */
final class UploadRelay {
  record UploadFile(
      UUID tableUuid, ChangelogFile file, byte[] content, @Nullable StoreGeneration generation) {}

  private static final RpcMethod<UploadFile, Empty> UPLOAD_FILE =
      RpcMethod.of("history.uploadFile", UploadFile.class, Empty.class, Permission.NODE);

  private final NodeContext node;
  private int failureCount;

  UploadRelay(NodeContext node, HistoryService history) {
    this.node = node;
    node.rpcServer()
        .register(
            UPLOAD_FILE,
            (request, _) -> {
              history.requireGeneration(request.generation());
              TableStore store = history.getReader().getStore().getTable(request.tableUuid());
              return history.readBlobStore(
                  () -> {
                    store.writeFile(request.file(), request.content());
                    return Empty.INSTANCE;
                  });
            });
  }

  boolean hasOtherNodes() {
    return !listOtherNodes().isEmpty();
  }

  CompletableFuture<Empty> uploadFile(UploadFile request) {
    List<NodeInfo> otherNodes = listOtherNodes();
    NodeInfo uploader = otherNodes.get(failureCount % otherNodes.size());
    int nextFailureCount = failureCount + 1;
    return node.rpcClient()
        .call(uploader.address(), UPLOAD_FILE, request, StoreProbe.TIMEOUT_NANOS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                failureCount = nextFailureCount;
              }
            });
  }

  private List<NodeInfo> listOtherNodes() {
    return node.metadata().get().getMembers().stream()
        .map(NodeMetadata::info)
        .filter(other -> other.id() != node.self().id())
        .toList();
  }
}
