package org.offpay.ledgerclient.admin;

import java.util.List;
import java.util.regex.Pattern;

/** The files in which a node keeps copies of undecided packets. A file only grows. */
public record PacketCopyListing(List<Entry> files) {
  private static final Pattern NAME = Pattern.compile("[-\\w]{1,200}\\.copy");

  /** One file, whose {@code name} has no directory. */
  public record Entry(String name, long byteCount) {
    public Entry {
      requireValidName(name);
    }
  }

  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches();
  }

  public static String requireValidName(String name) {
    if (!isValidName(name)) {
      throw new IllegalArgumentException("name " + name + " is not that of a packet copy file");
    }
    return name;
  }
}
