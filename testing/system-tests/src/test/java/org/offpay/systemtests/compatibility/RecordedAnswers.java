package org.offpay.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.offpay.api.ApiJson;
import org.offpay.client.ApiCall;
import org.offpay.localcluster.sample.SampleBank;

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
