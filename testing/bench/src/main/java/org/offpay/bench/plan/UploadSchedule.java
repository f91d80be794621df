package org.offpay.bench.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/** Uploads in send order, grouped into requests. All packets of a request share its send time. */
public final class UploadSchedule {
  static final int NO_SELLER = -1;

  private static final int UNTIMED_PACKETS_PER_REQUEST = 256;

  private final int[] payments;
  private final IntArrayList firstUploads = new IntArrayList();
  private final LongArrayList sendMicros = new LongArrayList();
  private final IntArrayList sellers = new IntArrayList();
  private final BitSet slowRequests = new BitSet();
  private final BitSet hangups = new BitSet();

  /** Empty if no copy is resealed. */
  private int[] sealIndexes = {};

  UploadSchedule(int[] payments) {
    this.payments = payments;
  }

  /** Creates a schedule that uploads each payment once, for sending in a closed loop. */
  public static UploadSchedule createUntimed(int[] payments) {
    UploadSchedule schedule = new UploadSchedule(payments);
    for (int upload = 0; upload < payments.length; upload += UNTIMED_PACKETS_PER_REQUEST) {
      schedule.addRequest(upload, 0, false, false, NO_SELLER);
    }
    return schedule;
  }

  void addRequest(
      int firstUpload, long requestSendMicros, boolean isSlow, boolean isHangup, int seller) {
    slowRequests.set(getRequestCount(), isSlow);
    hangups.set(getRequestCount(), isHangup);
    firstUploads.add(firstUpload);
    sendMicros.add(requestSendMicros);
    sellers.add(seller);
  }

  /**
   * Returns the wallet of the seller whose sales come first in a request, or {@link #NO_SELLER}.
   */
  int getSeller(int request) {
    return sellers.getInt(request);
  }

  void setSealIndex(int upload, int sealIndex) {
    if (sealIndexes.length == 0) {
      sealIndexes = new int[payments.length];
    }
    sealIndexes[upload] = sealIndex;
  }

  public int getUploadCount() {
    return payments.length;
  }

  public int getPayment(int upload) {
    return payments[upload];
  }

  /** Returns which of its payment's packets an upload carries; 0 unless it is resealed. */
  public int getSealIndex(int upload) {
    return sealIndexes.length == 0 ? 0 : sealIndexes[upload];
  }

  public int getRequestCount() {
    return firstUploads.size();
  }

  public int getFirstUpload(int request) {
    return firstUploads.getInt(request);
  }

  /** Returns the index after the last upload of a request. */
  public int getEndUpload(int request) {
    return request + 1 < getRequestCount() ? getFirstUpload(request + 1) : payments.length;
  }

  /** Returns the scheduled send time, relative to the start of the timed run. */
  public long getSendMicros(int request) {
    return sendMicros.getLong(request);
  }

  public boolean isSlow(int request) {
    return slowRequests.get(request);
  }

  /** Returns whether a request counts toward latency and the measured window. */
  public boolean isMeasured(int request) {
    return !isSlow(request) && !isHangup(request);
  }

  /** Returns whether a request is sent whole, closed unread and never retried. */
  public boolean isHangup(int request) {
    return hangups.get(request);
  }
}
