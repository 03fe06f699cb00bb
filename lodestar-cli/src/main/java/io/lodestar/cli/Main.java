package io.lodestar.cli;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.Objects.requireNonNull;

import io.lodestar.cli.bench.BenchCommand;
import io.lodestar.cli.bench.DemoCommand;
import io.lodestar.cli.cluster.ClusterCommand;
import io.lodestar.cli.cluster.NodeCommand;
import io.lodestar.cli.cluster.ServerCommand;
import io.lodestar.cli.data.AuditCommand;
import io.lodestar.cli.data.ChangesCommand;
import io.lodestar.cli.data.CutCommand;
import io.lodestar.cli.data.GetCommand;
import io.lodestar.cli.data.ReadersCommand;
import io.lodestar.cli.data.ScanCommand;
import io.lodestar.cli.data.TableCommand;
import io.lodestar.cli.data.TransactionCommand;
import io.lodestar.cli.data.WriteCommand;
import io.lodestar.cli.kafka.KafkaGatewayCommand;
import io.lodestar.cli.load.ImportCommand;
import io.lodestar.cli.output.OutputClosedException;
import io.lodestar.cli.security.CertsCommand;
import io.lodestar.cli.security.QuotaCommand;
import io.lodestar.cli.sql.SqlCommand;
import io.lodestar.core.runtime.Address;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point. A command is a picocli {@code Callable<Integer>} that returns its exit code. */
@Command(
    name = "lodestar",
    description = "A primary-key table that is a change stream, a lookup store and a history.",
    synopsisSubcommandLabel = "COMMAND",
    versionProvider = ProjectVersion.class,
    usageHelpAutoWidth = true)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          // One command per line, in the order of the help text.
          TableCommand.class,
          WriteCommand.class,
          GetCommand.class,
          ChangesCommand.class,
          ReadersCommand.class,
          ScanCommand.class,
          CutCommand.class,
          AuditCommand.class,
          ImportCommand.class,
          SqlCommand.class,
          CertsCommand.class,
          QuotaCommand.class,
          ClusterCommand.class,
          ServerCommand.class,
          NodeCommand.class,
          TransactionCommand.class,
          KafkaGatewayCommand.class,
          BenchCommand.class,
          DemoCommand.class);

  private final StandardStreams streams;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Shows the version.")
  boolean versionRequested;

  private Main(StandardStreams streams) {
    this.streams = streams;
  }

  public static void main(String[] args) {
    SecretArguments.maskSecrets(args);
    // Numbers in messages and reports have the same digits and separators on every machine.
    Locale.setDefault(Locale.ROOT);
    System.exit(run(StandardStreams.ofProcess(), args));
  }

  /** Runs one command line and returns its exit code. */
  public static int run(StandardStreams streams, String... args) {
    if (!"UTF-8".equals(System.getProperty("native.encoding"))
        && Arrays.stream(args).anyMatch(arg -> arg.indexOf('\uFFFD') >= 0)) {
      streams
          .err()
          .println(
              "error: the locale cannot decode an argument; set LC_ALL to an installed UTF-8 locale");
      return ExitCodes.INVALID_INPUT;
    }
    var commandLine = new CommandLine(new Main(streams));
    selectCommands(args).forEach(commandLine::addSubcommand);
    return commandLine
        .setOut(new PrintWriter(streams.out(), true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(streams.err(), true, StandardCharsets.UTF_8))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Address.class, text -> convert(Address::parse, text))
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler(
            (failure, failed, _) -> reportFailure(failure, failed.getErr()))
        .execute(args);
  }

  StandardStreams getStreams() {
    return streams;
  }

  /** Registers only the command that runs, because introspecting all of them slows the start. */
  private static List<Class<?>> selectCommands(String[] args) {
    if (args.length == 0) {
      return COMMANDS;
    }
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    return named.isEmpty() ? COMMANDS : named;
  }

  private static <T> T convert(Function<String, T> parser, String text) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private static int reportUsageError(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    command.getErr().println("error: " + failure.getMessage());
    UnmatchedArgumentException.printSuggestions(failure, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    } else {
      command.usage(command.getErr());
    }
    return ExitCodes.INVALID_INPUT;
  }

  private static int reportFailure(Throwable wrappedFailure, PrintWriter err) {
    Throwable failure = unwrapFailure(wrappedFailure);
    if (failure instanceof OutputClosedException) {
      return ExitCodes.SUCCESS;
    }
    if (ExitCodes.isExpected(failure)) {
      err.println("error: " + describe(failure));
    } else {
      err.println("internal error:");
      failure.printStackTrace(err);
    }
    return ExitCodes.of(failure);
  }

  private static String describe(Throwable failure) {
    return switch (failure) {
      case UncheckedIOException wrapper
          when String.valueOf(wrapper.getCause()).equals(wrapper.getMessage()) ->
          describe(requireNonNull(wrapper.getCause()));
      case NoSuchFileException missing -> "no such file: " + missing.getMessage();
      case AccessDeniedException denied -> "access denied: " + denied.getMessage();
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
