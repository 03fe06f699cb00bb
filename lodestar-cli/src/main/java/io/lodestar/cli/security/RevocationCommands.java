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
import java.util.List;
import java.util.concurrent.Callable;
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
      List<Integer> pendingNodeIds;
      try (Lodestar client = clientOptions.connect()) {
        ClientContext context = getContext(client);
        pendingNodeIds =
            context
                .awaitMutation(
                    () ->
                        context.callMutation(
                            RevocationRpcs.SET_REVOCATION,
                            requestId ->
                                new RevocationRpcs.SetRevocation(requestId, name, !isUndo)))
                .pendingNodeIds();
      }
      output
          .getStreams()
          .err()
          .println(
              "The client '%s' is %s.%s"
                  .formatted(
                      name,
                      isUndo ? "no longer revoked" : "revoked",
                      pendingNodeIds.isEmpty()
                          ? ""
                          : " Nodes %s apply that only once they reach the cluster again."
                              .formatted(pendingNodeIds)));
      return ExitCodes.SUCCESS;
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
}
