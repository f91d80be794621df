package org.offpay.localcluster.network;

/** Blocked traffic. Partitions may overlap, and each is healed separately. */
public interface NetworkPartition {
  void heal();
}
