package io.lodestar.cli.security;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.admin.RevocationRpcs;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar certs revoke} and {@code lodestar certs list-revoked}. */
final class RevocationCommands {
  @Command(
      name = "revoke",
      description =
          "Makes all nodes and gateways refuse a client's certificates and tokens, and close its connections. A node's certificate needs the setting security.revoked instead.")
  static final class Revoke implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The caller's name.")
    private String name = "";

    @Option(names = "--undo", description = "Accepts the caller's credentials again.")
    private boolean isUndo;

    @Mixin private ClientOptions clientOptions = new ClientOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
      return editAllNodes(
          clientOptions,
          output,
          RevocationRpcs.SET_REVOCATION,
          requestId -> new RevocationRpcs.SetRevocation(requestId, name, !isUndo),
          "The client '%s' is %s.".formatted(name, isUndo ? "no longer revoked" : "revoked"));
    }
  }

  @Command(
      name = "list-revoked",
      description = "Lists the clients that 'certs revoke' has revoked.")
  static final class ListRevoked implements Callable<Integer> {
    @Mixin private ClientOptions clientOptions = new ClientOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
      try (Lodestar client = clientOptions.connect();
          ResultPrinter printer = output.openPrinter("name")) {
        ClientContext context = getContext(client);
        context
            .await(() -> context.call(RevocationRpcs.LIST_REVOKED_CALLERS, Empty.INSTANCE))
            .names()
            .forEach(printer::print);
      }
      return ExitCodes.SUCCESS;
    }
  }

  private RevocationCommands() {}

  /** Calls {@code method}, and prints {@code message} with the nodes that lack its change. */
  static <Q> int editAllNodes(
      ClientOptions clientOptions,
      OutputOptions output,
      RpcMethod<Q, RevocationRpcs.Propagation> method,
      Function<UUID, Q> newRequest,
      String message) {
    List<Integer> pendingNodeIds;
    try (Lodestar client = clientOptions.connect()) {
      ClientContext context = getContext(client);
      pendingNodeIds =
          context.awaitMutation(() -> context.callMutation(method, newRequest)).pendingNodeIds();
    }
    output
        .getStreams()
        .err()
        .println(
            pendingNodeIds.isEmpty()
                ? message
                : "%s Nodes %s apply that only once they reach the cluster again."
                    .formatted(message, pendingNodeIds));
    return ExitCodes.SUCCESS;
  }
}
