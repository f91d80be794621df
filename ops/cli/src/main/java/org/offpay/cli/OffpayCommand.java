package org.offpay.cli;

import java.util.Objects;
import org.offpay.cli.audit.AuditCommand;
import org.offpay.cli.bank.BankCommand;
import org.offpay.cli.bench.BenchCommand;
import org.offpay.cli.cluster.BackupCommand;
import org.offpay.cli.cluster.ClusterCommand;
import org.offpay.cli.cluster.InitCommand;
import org.offpay.cli.cluster.MonitoringCommand;
import org.offpay.cli.cluster.OverrideRecoveryCommand;
import org.offpay.cli.cluster.StatusCommand;
import org.offpay.cli.cluster.TlsCommand;
import org.offpay.cli.cluster.TopologyCommand;
import org.offpay.cli.console.ConsoleCommand;
import org.offpay.cli.demo.DemoCommand;
import org.offpay.cli.keys.KeysCommand;
import org.offpay.cli.server.GatewayCommand;
import org.offpay.cli.server.NodeCommand;
import org.offpay.cli.simulate.SimulateCommand;
import org.offpay.cli.wallet.WalletCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root command. It exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "offpay",
    description = "Escrowed offline payments, settled exactly once.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    sortSynopsis = false,
    usageHelpWidth = 100,
    versionProvider = OffpayCommand.ManifestVersion.class,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      InitCommand.class,
      NodeCommand.class,
      GatewayCommand.class,
      StatusCommand.class,
      ConsoleCommand.class,
      TopologyCommand.class,
      KeysCommand.class,
      TlsCommand.class,
      MonitoringCommand.class,
      BackupCommand.class,
      OverrideRecoveryCommand.class,
      BankCommand.class,
      AuditCommand.class,
      BenchCommand.class,
      WalletCommand.class,
      SimulateCommand.class,
      HelpCommand.class,
    })
public final class OffpayCommand {
  @Option(
      names = "--stack-trace",
      scope = ScopeType.INHERIT,
      description = "Print the stack trace of a failure.")
  private boolean stackTraceRequested;

  private OffpayCommand() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the parser with every subcommand and the shared error handling. */
  public static CommandLine createCommandLine() {
    OffpayCommand root = new OffpayCommand();
    ErrorReporter errorReporter = new ErrorReporter(() -> root.stackTraceRequested);
    return new CommandLine(root)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter);
  }

  static final class ManifestVersion implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = OffpayCommand.class.getPackage().getImplementationVersion();
      return new String[] {"offpay " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
