package org.offpay.cli.server;

import org.offpay.cli.root.RootCommand;
import picocli.CommandLine.Command;

/** The entry point of the servers, whose classpath holds no operator or test tool. */
@Command(subcommands = {NodeCommand.class, GatewayCommand.class})
public final class ServerMain extends RootCommand {
  private ServerMain() {}

  public static void main(String[] arguments) {
    System.exit(new ServerMain().createParser().execute(arguments));
  }
}
