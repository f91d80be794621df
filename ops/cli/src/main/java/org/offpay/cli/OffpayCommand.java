package org.offpay.cli;

import java.util.List;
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
public final class OffpayCommand extends RootCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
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
          HelpCommand.class);

  private OffpayCommand() {}

  public static void main(String[] arguments) {
    System.exit(new OffpayCommand().createParser(selectSubcommands(arguments)).execute(arguments));
  }

  /** Returns the parser with every subcommand and the shared error handling. */
  public static CommandLine createCommandLine() {
    return new OffpayCommand().createParser(SUBCOMMANDS);
  }

  /** Modelling every subcommand costs each start time and heap, so this omits the unnamed ones. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> type : SUBCOMMANDS) {
      Command command = type.getAnnotation(Command.class);
      if (arguments.length > 0 && command.name().equals(arguments[0]) && !command.helpCommand()) {
        return List.of(type);
      }
    }
    return SUBCOMMANDS;
  }
}
