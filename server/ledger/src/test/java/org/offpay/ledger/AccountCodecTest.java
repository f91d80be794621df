package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.offpay.ledger.api.Cbor;

class AccountCodecTest {
  @Property(seed = "1")
  void encodeAndDecode_fieldsAroundEveryPowerOfTwo_agreeWithCbor(
      @ForAll("createAccounts") Account account) {
    assertThat(AccountCodec.encode(account)).isEqualTo(Cbor.encode(account));
    assertThat(AccountCodec.decode(Cbor.encode(account))).isEqualTo(account);
  }

  @Example
  void encodeAndDecode_noTransferTotal_hasTheFiveFieldsOfEarlierReleases() {
    Account account = new Account(1, 2, 3, 5, 4, 0);
    byte[] released = HexFormat.of().parseHex("9f0102030504ff");

    assertThat(AccountCodec.encode(account)).isEqualTo(released);
    assertThat(AccountCodec.decode(released)).isEqualTo(account);
  }

  @Example
  void decode_fieldIsNotAnUnsignedInteger_throws() {
    assertThatThrownBy(() -> AccountCodec.decode(HexFormat.of().parseHex("9f00f6000000ff")))
        .hasMessage("malformed Account: 9f00f6000000ff");
  }

  @Provide
  Arbitrary<Account> createAccounts() {
    return Arbitraries.integers()
        .between(0, 62)
        .flatMap(bit -> Arbitraries.longs().between((1L << bit) - 1, (1L << bit) + 9))
        .array(long[].class)
        .ofSize(6)
        .map(
            fields ->
                new Account(
                    fields[0],
                    fields[1],
                    fields[2],
                    Math.max(fields[3], fields[4]),
                    fields[4],
                    Math.max(1, fields[5])));
  }
}
