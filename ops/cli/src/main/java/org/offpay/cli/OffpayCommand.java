package org.offpay.cli;

import org.offpay.cli.audit.AuditCommand;
import org.offpay.cli.bank.BankCommand;
import org.offpay.cli.bench.BenchCommand;
import org.offpay.cli.cluster.BackupCommand;
import org.offpay.cli.cluster.ClusterCommand;
import org.offpay.cli.cluster.ExpiryCommand;
import org.offpay.cli.cluster.HealingCommand;
import org.offpay.cli.cluster.InitCommand;
import org.offpay.cli.cluster.MonitoringCommand;
import org.offpay.cli.cluster.OverrideRecoveryCommand;
import org.offpay.cli.cluster.StatusCommand;
import org.offpay.cli.cluster.TlsCommand;
import org.offpay.cli.cluster.TopologyCommand;
import org.offpay.cli.console.ConsoleCommand;
import org.offpay.cli.demo.DemoCommand;
import org.offpay.cli.keys.KeysCommand;
import org.offpay.cli.root.RootCommand;
import org.offpay.cli.server.GatewayCommand;
import org.offpay.cli.server.NodeCommand;
import org.offpay.cli.simulate.SimulateCommand;
import org.offpay.cli.wallet.WalletCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;

/** The entry point with every subcommand. */
@Command(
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
      HealingCommand.class,
      ExpiryCommand.class,
      BankCommand.class,
      AuditCommand.class,
      BenchCommand.class,
      WalletCommand.class,
      SimulateCommand.class,
      HelpCommand.class,
    })
public final class OffpayCommand extends RootCommand {
  private OffpayCommand() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the parser with every subcommand and the shared error handling. */
  public static CommandLine createCommandLine() {
    return new OffpayCommand().createParser();
  }
}
