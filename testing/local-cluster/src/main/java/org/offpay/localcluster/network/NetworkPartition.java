package org.offpay.localcluster.network;

/** Blocked or delayed traffic. Partitions may overlap, and each is healed separately. */
public interface NetworkPartition {
  void heal();
}
