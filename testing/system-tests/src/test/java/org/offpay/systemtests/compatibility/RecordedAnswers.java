package org.offpay.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.offpay.api.ApiJson;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.client.ApiCall;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.Verdict;

/** Requests to a gateway, with the responses that every later release must repeat. */
record RecordedAnswers(List<Upload> uploads, Map<String, JsonNode> responsesByTarget) {
  /** They advance with time or with other wallets' payments. */
  private static final Set<String> CHANGING_FIELDS =
      Set.of("bank_time_millis", "next_cursor", "lag");

  record Upload(byte[] packet, byte[] verdict) {}

  static RecordedAnswers recordAnswers(
      SampleBank bank, List<byte[]> packets, List<ApiCall<?>> reads) throws IOException {
    List<Upload> uploads = new ArrayList<>();
    for (byte[] packet : packets) {
      uploads.add(new Upload(packet, uploadPacket(bank, packet)));
    }
    Map<String, JsonNode> responses = new TreeMap<>();
    for (ApiCall<?> read : reads) {
      responses.put(read.target(), fetchJson(bank, read.target()));
    }
    return new RecordedAnswers(uploads, responses);
  }

  /**
   * A gateway signs allowances, and rejections that no shard records, with its active key. It
   * issues addresses with the active address key, and a restore keeps later rotations.
   */
  RecordedAnswers withActiveKey(OnlineKeys keys) {
    BankSigner activeSigner = keys.getSigner();
    Map<String, JsonNode> responses = new TreeMap<>(responsesByTarget);
    responses.replaceAll((target, response) -> response.deepCopy());
    for (JsonNode response : responses.values()) {
      for (JsonNode parent : response.findParents("payee_address")) {
        PayeeAddress recorded = PayeeAddress.parse(parent.get("payee_address").asText());
        ((ObjectNode) parent)
            .put("payee_address", keys.getAddressKey().issueAddress(recorded.wallet()).toString());
      }
      for (String field : List.of("allowance", "signed_allowance")) {
        response.findParents(field).stream()
            .filter(parent -> parent.get(field).isTextual())
            .forEach(
                parent ->
                    ((ObjectNode) parent)
                        .put(field, resignAllowance(parent.get(field), activeSigner)));
      }
    }
    return new RecordedAnswers(
        uploads.stream().map(upload -> resignRejection(upload, activeSigner)).toList(), responses);
  }

  /** A restore continues above every lost version, and the policy's version is its time. */
  RecordedAnswers withVersionsAfterRestore(long policyVersion) {
    Map<String, JsonNode> responses = new TreeMap<>(responsesByTarget);
    responses.replaceAll((target, response) -> response.deepCopy());
    for (JsonNode response : responses.values()) {
      if (response.has("key_version")) {
        ((ObjectNode) response)
            .put("key_version", KeyReplacement.computeVersionFloor(policyVersion));
      } else if (response.has("policy")) {
        ((ObjectNode) response).put("version", policyVersion);
      }
    }
    return new RecordedAnswers(uploads, responses);
  }

  void assertRepeated(SampleBank bank) throws IOException {
    assertThat(uploads).isNotEmpty();
    assertThat(responsesByTarget).isNotEmpty();
    for (Map.Entry<String, JsonNode> response : responsesByTarget.entrySet()) {
      assertContainsJson(
          response.getKey(), fetchJson(bank, response.getKey()), response.getValue());
    }
    for (Upload upload : uploads) {
      assertThat(uploadPacket(bank, upload.packet())).isEqualTo(upload.verdict());
    }
  }

  /** Asserts equality, except that {@code actual} may have fields that a later release added. */
  static void assertContainsJson(String path, JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      expected.properties().stream()
          .filter(field -> !CHANGING_FIELDS.contains(field.getKey()))
          .forEach(
              field ->
                  assertContainsJson(
                      path + "." + field.getKey(), actual.path(field.getKey()), field.getValue()));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as("length of %s", path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContainsJson(path + "[" + index + "]", actual.path(index), expected.get(index));
      }
    } else {
      assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
    }
  }

  private static Upload resignRejection(Upload upload, BankSigner signer) {
    Verdict verdict = Verdict.decode(upload.verdict());
    return verdict.decidedAtMillis() == 0
        ? new Upload(
            upload.packet(), signer.signVerdict(verdict.subject(), verdict.outcome(), 0).encode())
        : upload;
  }

  private static String resignAllowance(JsonNode hex, BankSigner signer) {
    Allowance terms = SignedAllowance.decode(HexFormat.of().parseHex(hex.asText())).allowance();
    return HexFormat.of().formatHex(signer.signAllowance(terms).encode());
  }

  private static byte[] uploadPacket(SampleBank bank, byte[] packet) throws IOException {
    return bank.uploadUntilDecided(0, List.of(packet)).get(0).encode();
  }

  private static JsonNode fetchJson(SampleBank bank, String target) throws IOException {
    return bank.getBankApi()
        .execute(
            new ApiCall<>(
                "GET",
                target,
                Map.of(),
                new byte[0],
                body -> ApiJson.readResponse(body, JsonNode.class)));
  }
}
