package org.offpay.bench.report;

/**
 * The use of datagrams in a timed run.
 *
 * @param uploadCount the uploads whose verdict came in a datagram
 * @param readCount the balance reads that were answered in one
 * @param sentCount all transmissions, including those that the link then dropped
 * @param fallbackCount the synchronizations that turned to HTTPS for lack of an answer or a token
 */
public record DatagramCounts(
    long uploadCount, long readCount, long sentCount, long repeatedCount, long fallbackCount) {
  DatagramCounts add(DatagramCounts other) {
    return new DatagramCounts(
        uploadCount + other.uploadCount,
        readCount + other.readCount,
        sentCount + other.sentCount,
        repeatedCount + other.repeatedCount,
        fallbackCount + other.fallbackCount);
  }
}
