package org.offpay.consensus.health;

/** Why a replica is avoided as leader. The names, in lower case, are labels of a metric. */
public enum Slowness {
  DISK("its fsyncs are slow"),
  PAUSES("its process pauses or lacks CPU"),
  NETWORK("its links to the other replicas or to the gateways are slow or cut"),
  GATEWAYS("most gateways reach it only through another node, or not at all"),
  STATE_MACHINE("its ledger has stalled"),
  READS("its disk reads are slow or blocked"),
  NO_PROGRESS("it could not commit entries");

  private final String description;

  Slowness(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
