package org.offpay.cli.server;

import java.nio.file.Path;
import org.offpay.node.NodeServer;
import picocli.CommandLine.Command;

/** {@code offpay node}. */
@Command(name = "node", description = "Run a ledger node in the foreground.")
public final class NodeCommand extends ServerCommand {
  @Override
  AutoCloseable startServer(Path directory, Path dataDirectory) throws Exception {
    return NodeServer.start(directory, dataDirectory);
  }
}
