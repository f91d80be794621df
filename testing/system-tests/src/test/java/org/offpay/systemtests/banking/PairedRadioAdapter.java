package org.offpay.systemtests.banking;

import java.util.List;
import java.util.UUID;
import org.offpay.radio.RadioAdapter;

/** One of two adapters in this process that hear only each other. It is also their one link. */
final class PairedRadioAdapter implements RadioAdapter, RadioAdapter.Link {
  private final PairedRadioAdapter peer;
  private volatile Listener listener;
  private volatile Advertisement advertisement;
  private volatile List<UUID> scanFilter = List.of();

  PairedRadioAdapter() {
    peer = new PairedRadioAdapter(this);
  }

  private PairedRadioAdapter(PairedRadioAdapter peer) {
    this.peer = peer;
  }

  PairedRadioAdapter getPeer() {
    return peer;
  }

  @Override
  public void start(Listener newListener) {
    listener = newListener;
  }

  @Override
  public void setAdvertisement(Advertisement newAdvertisement) {
    advertisement = newAdvertisement;
    peer.reportPeer();
  }

  @Override
  public void setScanFilter(List<UUID> services) {
    scanFilter = services;
    reportPeer();
  }

  @Override
  public Link connectToPeer(String address) {
    listener.onWritable(this);
    return this;
  }

  @Override
  public String getPeerAddress() {
    return "peer";
  }

  @Override
  public int getMtu() {
    return 517;
  }

  @Override
  public void sendFrame(byte[] frame) {
    peer.listener.onFrame(peer, frame);
    listener.onWritable(this);
  }

  /** The peer's channel ends with the next one's first frame. */
  @Override
  public void close() {}

  private void reportPeer() {
    Advertisement heard = peer.advertisement;
    if (heard != null && scanFilter.contains(heard.service())) {
      listener.onAdvertisement(getPeerAddress(), heard.service(), -60);
    }
  }
}
