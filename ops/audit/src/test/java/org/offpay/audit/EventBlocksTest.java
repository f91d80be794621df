package org.offpay.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.protocol.WalletId;

class EventBlocksTest {
  private static final int EVENT_COUNT = 100 * EventBlocks.BLOCK_EVENT_COUNT;
  private static final int SAMPLE_EVENT_COUNT = EVENT_COUNT / 5;
  private static final Cursor START = Cursor.parse("0");

  private byte[] checkpoint;

  @BeforeEach
  void saveCheckpoint() throws IOException {
    EventBlocks blocks = new EventBlocks();
    for (int position = 0; position < EVENT_COUNT; position++) {
      blocks.addEvent(
          new LedgerEvent(
              0, position, 0, EventType.DEPOSIT, new WalletId(1), 1, null, "", null, null, null));
    }
    checkpoint = writeState(blocks);
  }

  @Test
  void selectSample_repeatedAfterAFailedAudit_includesEveryBlockOfThatAudit() throws IOException {
    List<EventBlocks.Block> sample = readState(checkpoint).selectSample(SAMPLE_EVENT_COUNT, START);

    assertThat(readState(checkpoint).selectSample(SAMPLE_EVENT_COUNT + 1, START))
        .containsAll(sample);
  }

  @Test
  void selectSample_afterAPassedAudit_hasTheLastBlockAndOtherEarlierOnes() throws IOException {
    List<EventBlocks.Block> sample = readState(checkpoint).selectSample(SAMPLE_EVENT_COUNT, START);

    assertThat(readState(writeState(readState(checkpoint))).selectSample(SAMPLE_EVENT_COUNT, START))
        .anyMatch(block -> block.toPosition() == EVENT_COUNT)
        .filteredOn(block -> !sample.contains(block))
        .isNotEmpty();
  }

  private static byte[] writeState(EventBlocks blocks) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    blocks.writeState(new DataOutputStream(output), START);
    return output.toByteArray();
  }

  private static EventBlocks readState(byte[] state) throws IOException {
    EventBlocks blocks = new EventBlocks();
    blocks.readState(new DataInputStream(new ByteArrayInputStream(state)));
    return blocks;
  }
}
