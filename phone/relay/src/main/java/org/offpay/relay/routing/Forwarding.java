package org.offpay.relay.routing;

/**
 * The rule for giving a packet to a peer that lacks it. The sender always keeps its own copy.
 * journal/routing.md compares the rules.
 */
public enum Forwarding {
  /** Never: only payer and payee upload. The fewest radio bytes, for a low battery. */
  DIRECT,
  /** Always. The lowest delay, at a cost that grows with the crowd; for small groups. */
  EPIDEMIC,
  /** While the copy budget is above one; the peer gets half. It ignores claims of coverage. */
  SPRAY_AND_WAIT,
  /**
   * As {@link #SPRAY_AND_WAIT}, but only to peers that have coverage at least as often as the
   * sender. A peer that is online gets every packet, outside the budget.
   */
  GRADIENT,
  /** Never, and it tells peers that it is online, so that they hand over every packet. */
  COLLECT;

  /** The result of {@link #computeGrant} for a packet that is not sent. */
  public static final int NOT_FORWARDED = -1;

  /** Returns the part of {@code copyBudget} that goes with the copy, or {@link #NOT_FORWARDED}. */
  public int computeGrant(int copyBudget, int localCoverageScore, int peerCoverageScore) {
    int half = copyBudget > 1 ? copyBudget / 2 : NOT_FORWARDED;
    return switch (this) {
      case DIRECT, COLLECT -> NOT_FORWARDED;
      case EPIDEMIC -> 0;
      case SPRAY_AND_WAIT -> half;
      case GRADIENT -> {
        if (peerCoverageScore == CoverageHistory.ONLINE_SCORE) {
          yield 0;
        }
        yield peerCoverageScore >= localCoverageScore ? half : NOT_FORWARDED;
      }
    };
  }
}
