package org.offpay.systemtests.support;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the sockets of a process from Linux's {@code /proc}. */
public final class ListeningPorts {
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int STATE_COLUMN = 3;
  private static final int INODE_COLUMN = 9;
  private static final String TCP_LISTEN_STATE = "0A";

  private ListeningPorts() {}

  /** Returns the TCP ports on which {@code process} listens. */
  public static List<Integer> readPorts(ProcessHandle process) throws IOException {
    Path directory = Path.of("/proc", String.valueOf(process.pid()));
    Set<String> openFiles = readOpenFiles(directory.resolve("fd"));
    List<Integer> ports = new ArrayList<>();
    try (DirectoryStream<Path> tables =
        Files.newDirectoryStream(directory.resolve("net"), "{tcp,tcp6}")) {
      for (Path table : tables) {
        Files.readAllLines(table).stream()
            .map(line -> line.strip().split(" +", -1))
            .filter(row -> row[STATE_COLUMN].equals(TCP_LISTEN_STATE))
            .filter(row -> openFiles.contains("socket:[" + row[INODE_COLUMN] + "]"))
            .map(row -> Integer.parseInt(row[LOCAL_ADDRESS_COLUMN].split(":", -1)[1], 16))
            .forEach(ports::add);
      }
    }
    return ports;
  }

  private static Set<String> readOpenFiles(Path directory) throws IOException {
    Set<String> targets = new HashSet<>();
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(directory)) {
      for (Path descriptor : descriptors) {
        try {
          targets.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException closedMeanwhile) {
          // A listening socket stays open.
        }
      }
    }
    return targets;
  }
}
