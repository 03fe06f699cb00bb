package io.lodestar.cli.security;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.CommandException;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Grant;
import io.lodestar.core.security.Permission;
import io.lodestar.core.units.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar certs}. It prints the directories that it wrote, never their secrets. */
@Command(
    name = "certs",
    description = "Generates and revokes certificates and tokens.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      CertsCommand.Init.class,
      CertsCommand.Issue.class,
      RevocationCommands.Revoke.class,
      RevocationCommands.ListRevoked.class
    })
public final class CertsCommand {
  abstract static class Subcommand implements Callable<Integer> {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The directory of the authority and of the credentials.")
    Path directory = Path.of("");

    @Option(
        names = "--validity",
        paramLabel = "DURATION",
        description = "How long the credentials are valid. Default: 365d.")
    private String validityText = "365d";

    @Mixin private OutputOptions output = new OutputOptions();

    abstract List<Path> issueCredentials(Duration validity)
        throws IOException, GeneralSecurityException;

    @Override
    public final Integer call() throws IOException {
      Duration validity = Units.parseDuration(validityText);
      try (ResultPrinter printer = output.openPrinter("name", "directory", "expires")) {
        for (Path credentials : issueCredentials(validity)) {
          printer.print(
              credentials.getFileName(),
              credentials,
              Instant.ofEpochSecond(Instant.now().plus(validity).getEpochSecond()));
        }
      } catch (GeneralSecurityException e) {
        throw new CommandException(
            "cannot use the authority in " + directory + ": " + e.getMessage(), e);
      }
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "init",
      description =
          "Creates a cluster's authority, a certificate for its nodes, and one for its administrator.")
  static final class Init extends Subcommand {
    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "HOST",
        description =
            "The names and IP addresses of the nodes; *.example.com is allowed. Default: localhost,127.0.0.1.")
    List<String> hosts = List.of("localhost", "127.0.0.1");

    @Override
    List<Path> issueCredentials(Duration validity) throws IOException, GeneralSecurityException {
      CertificateAuthority.parseHosts(hosts); // An invalid host must leave no half-made directory.
      CertificateAuthority authority = CertificateAuthority.create(directory);
      var admin = new Caller("admin", List.of(new Grant(Permission.ADMIN, Grant.ALL_TABLES)));
      return List.of(
          authority.issueNodeCertificate("node", hosts, validity),
          authority.issueClientCertificate(admin, validity));
    }
  }

  @Command(
      name = "issue",
      description = "Issues credentials for a client (--grant) or a node (--hosts) into DIR/NAME.")
  static final class Issue extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The caller's name.")
    String name = "";

    @Option(
        names = "--grant",
        split = ",",
        paramLabel = "PERMISSION:TABLE",
        description = "read, write or admin, on a table, a prefix* or *.")
    List<String> grants = new ArrayList<>();

    @Option(names = "--token", description = "Issues a token instead of a certificate.")
    boolean token;

    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "HOST",
        description = "Issues a node's certificate for these names and IP addresses.")
    List<String> hosts = new ArrayList<>();

    @Override
    List<Path> issueCredentials(Duration validity) throws IOException, GeneralSecurityException {
      checkArgument(
          grants.isEmpty() != hosts.isEmpty(),
          "give either --grant, for a client, or --hosts, for a node");
      checkArgument(!token || hosts.isEmpty(), "a node needs a certificate, not a token");
      CertificateAuthority authority = CertificateAuthority.open(directory);
      if (!hosts.isEmpty()) {
        return List.of(authority.issueNodeCertificate(name, hosts, validity));
      }
      var caller = new Caller(name, grants.stream().map(Grant::parse).toList());
      return List.of(
          token
              ? authority.issueToken(caller, validity)
              : authority.issueClientCertificate(caller, validity));
    }
  }
}
