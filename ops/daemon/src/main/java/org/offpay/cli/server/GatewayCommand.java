package org.offpay.cli.server;

import java.nio.file.Path;
import org.offpay.gateway.GatewayServer;
import picocli.CommandLine.Command;

/** {@code offpay gateway}. */
@Command(name = "gateway", description = "Run a gateway in the foreground.")
public final class GatewayCommand extends ServerCommand {
  @Override
  AutoCloseable startServer(Path directory, Path dataDirectory) throws Exception {
    return GatewayServer.start(directory, dataDirectory);
  }
}
