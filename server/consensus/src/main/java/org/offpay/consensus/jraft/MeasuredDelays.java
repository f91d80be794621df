package org.offpay.consensus.jraft;

/** The measurements by which a replica's timeouts grow. Thread-safe and non-blocking. */
public interface MeasuredDelays {
  MeasuredDelays NONE =
      new MeasuredDelays() {
        @Override
        public long getRoundTripMillis() {
          return 0;
        }

        @Override
        public long getElectionMillis() {
          return 0;
        }
      };

  /** Returns the round trip to the nearest majority. */
  long getRoundTripMillis();

  /** Returns how long the syncs and messages of an election take. */
  long getElectionMillis();
}
