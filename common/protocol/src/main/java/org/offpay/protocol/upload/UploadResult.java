package org.offpay.protocol.upload;

import java.util.ArrayList;
import java.util.List;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Verdict;

/** A gateway's answer to one packet. */
public sealed interface UploadResult {
  /** Returns the verdicts among {@code results}, without verifying them. */
  static List<Verdict> decodeVerdicts(List<UploadResult> results) {
    List<Verdict> verdicts = new ArrayList<>();
    for (UploadResult result : results) {
      if (result instanceof Decided decided) {
        verdicts.add(decided.decodeVerdict());
      }
    }
    return verdicts;
  }

  /** The bank's verdict, kept encoded because gateways cache it and relays forward it. */
  record Decided(byte[] encodedVerdict) implements UploadResult {
    public Decided {
      Protocol.requireRange(
          "verdict length", encodedVerdict.length, Verdict.LENGTH, Verdict.LENGTH);
    }

    /** Decodes the verdict without verifying its signature. */
    public Verdict decodeVerdict() {
      return Verdict.decode(encodedVerdict);
    }
  }

  /** No verdict yet: the phone keeps the packet and uploads it again. */
  enum Undecided implements UploadResult {
    /** The gateway has stored the packet durably and retries it. */
    PENDING,
    /** The gateway is overloaded and has not taken the packet. */
    RETRY
  }
}
