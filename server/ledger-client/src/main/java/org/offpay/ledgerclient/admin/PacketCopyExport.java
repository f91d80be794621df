package org.offpay.ledgerclient.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.offpay.io.FileIo;

/** Reads the packet copies of a node or a backup, whose files may be deleted meanwhile. */
public record PacketCopyExport(Path directory) {
  public PacketCopyListing listFiles() throws IOException {
    List<PacketCopyListing.Entry> entries = new ArrayList<>();
    if (Files.exists(directory)) {
      for (Path file : FileIo.listDirectory(directory)) {
        String name = String.valueOf(file.getFileName());
        if (PacketCopyListing.isValidName(name)) {
          entries.add(new PacketCopyListing.Entry(name, file.toFile().length()));
        }
      }
    }
    return new PacketCopyListing(entries);
  }

  public byte[] readFile(String name) throws IOException {
    try {
      return Files.readAllBytes(directory.resolve(PacketCopyListing.requireValidName(name)));
    } catch (NoSuchFileException e) {
      return new byte[0];
    }
  }
}
