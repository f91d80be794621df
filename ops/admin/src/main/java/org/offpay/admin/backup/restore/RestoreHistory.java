package org.offpay.admin.backup.restore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.cluster.config.ConfigCodec;

/** The offline directory's record of the latest restore, which an older backup does not have. */
record RestoreHistory(Path offlineDirectory) {
  private static final String FILE_NAME = "restore.json";

  private record LatestRestore(long serialFloor) {}

  /** Returns 0 if none is recorded. */
  long readSerialFloor() {
    Path file = offlineDirectory.resolve(FILE_NAME);
    return Files.exists(file) ? ConfigCodec.read(file, LatestRestore.class).serialFloor() : 0;
  }

  void writeSerialFloor(long serialFloor) throws IOException {
    ConfigCodec.write(offlineDirectory.resolve(FILE_NAME), new LatestRestore(serialFloor));
  }
}
