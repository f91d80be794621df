package org.offpay.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.consensus.format.EntryId;

class AppendTrimmerTest {
  private static final EntryId SNAPSHOT_TAIL = new EntryId(3, 12);

  @Test
  void trimAppend_spansTheSnapshotsEnd_keepsTheLaterEntriesAndTheLeadersTerm() {
    AppendEntriesRequest trimmed =
        AppendTrimmer.trimAppend(createAppend(4, 2, 2, 4), SNAPSHOT_TAIL);

    assertThat(trimmed.getPrevLogIndex()).isEqualTo(12);
    assertThat(trimmed.getPrevLogTerm()).isEqualTo(2);
    assertThat(trimmed.getEntriesList()).extracting(EntryMeta::getTerm).containsExactly(4L);
    assertThat(trimmed.getData().toStringUtf8()).isEqualTo("4");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void trimAppend_deposedLeadersOwnEntry_isNotTakenForAMatch(int leaderTerm) {
    AppendEntriesRequest request = createAppend(leaderTerm, leaderTerm);

    assertThat(AppendTrimmer.trimAppend(request, SNAPSHOT_TAIL)).isEqualTo(request);
  }

  /** The entries start at index 11, and the data of each is the digit of its term. */
  private static AppendEntriesRequest createAppend(int leaderTerm, int... entryTerms) {
    AppendEntriesRequest.Builder request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("group")
            .setServerId("leader")
            .setPeerId("follower")
            .setTerm(leaderTerm)
            .setPrevLogIndex(10)
            .setPrevLogTerm(1)
            .setCommittedIndex(10);
    for (int term : entryTerms) {
      request.addEntries(
          EntryMeta.newBuilder().setType(EntryType.ENTRY_TYPE_DATA).setTerm(term).setDataLen(1));
      request.setData(request.getData().concat(ByteString.copyFromUtf8(String.valueOf(term))));
    }
    return request.build();
  }
}
