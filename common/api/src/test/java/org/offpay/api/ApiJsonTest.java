package org.offpay.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.bank.DepositBatch;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.protocol.WalletId;

class ApiJsonTest {
  private static final String DEPOSIT =
      "{\"wallet\":\"000100000000002a\",\"amount\":1250,\"external_reference\":\"d-1\"}";

  /** What Android's compiler makes of a record. */
  static final class DesugaredRecord {
    private final long serialCount;
    private final WalletId wallet;

    public DesugaredRecord(long serialCount, WalletId wallet) {
      this.serialCount = serialCount;
      this.wallet = wallet;
    }

    @Override
    public String toString() {
      return serialCount + " " + wallet;
    }
  }

  @Test
  void write_request_hasStableEncoding() {
    TransactionRequest request = TransactionRequest.of(WalletId.of(1, 42), 1250, "d-1");
    assertThat(ApiJson.write(request)).asString(UTF_8).isEqualTo(DEPOSIT);
    assertThat(readDeposit(DEPOSIT)).isEqualTo(request);
  }

  @Test
  void write_desugaredRecord_roundTrips() throws IOException {
    byte[] json = ApiJson.write(new DesugaredRecord(7, WalletId.of(0, 1)));
    assertThat(json).asString(UTF_8).contains("\"serial_count\":7");
    assertThat(ApiJson.readResponse(json, DesugaredRecord.class)).hasToString("7 0000000000000001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "-1",
        "12.5",
        "12.0",
        "1e3",
        "\"1250\"",
        "true",
        "9007199254740992",
        "18446744073709551617"
      })
  void readRequest_invalidAmount_namesFieldAndValue(String amount) {
    assertThatThrownBy(() -> readDeposit(DEPOSIT.replace("1250", amount)))
        .isInstanceOf(ApiException.class)
        .hasMessageContainingAll("invalid_request", "amount", amount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"amount\":1250,|''|amount: a value is required",
        "1250|null|amount: a value is required",
        "1250|1250,\"amount\":1|Duplicate field",
        "1250|1250,\"amuont\":1|amuont: unknown field",
        "\"d-1\"|1|expected a string",
        "\"d-1\"|null|external_reference is required",
        "d-1|''|1 to 128 bytes",
        "d-1|a\\nb|control character",
        "d-1|\\ud800|UTF-8",
        "002a|2a|16 hexadecimal digits",
        "}|}{}|followed by other content",
        "}|''|malformed JSON",
        "1250|1250,\"wallet_reference\":\"w\"|exactly one of"
      })
  void readRequest_malformedBody_namesCause(String original, String replacement, String cause) {
    assertThatThrownBy(() -> readDeposit(DEPOSIT.replace(original, replacement)))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void readRequest_invalidBatchItem_namesIndex() {
    String batch = "{\"deposits\":[" + DEPOSIT + "," + DEPOSIT.replace("1250", "0") + "]}";
    assertThatThrownBy(() -> ApiJson.readRequest(batch.getBytes(UTF_8), DepositBatch.class))
        .hasMessageContaining("deposits[1]: amount must be at least 1, got 0");
  }

  @Test
  void readResponse_fieldOfLaterVersion_isIgnored() throws IOException {
    byte[] json = "{\"code\":\"EUR\",\"minor_unit_digits\":2,\"symbol\":\"E\"}".getBytes(UTF_8);
    assertThat(ApiJson.readResponse(json, Currency.class)).isEqualTo(new Currency("EUR", 2));
  }

  @Property(seed = "1", tries = 5_000)
  void readRequest_damagedByte_isValidOrRefused(
      @ForAll @IntRange(max = 999) int index, @ForAll byte value) {
    byte[] json = DEPOSIT.getBytes(UTF_8);
    json[index % json.length] = value;
    try {
      assertThat(ApiJson.readRequest(json, TransactionRequest.class).amount()).isBetween(1L, 9999L);
    } catch (ApiException e) {
      assertThat(e.hasCode(ErrorCode.INVALID_REQUEST)).isTrue();
    }
  }

  private static TransactionRequest readDeposit(String json) {
    return ApiJson.readRequest(json.getBytes(UTF_8), TransactionRequest.class);
  }
}
