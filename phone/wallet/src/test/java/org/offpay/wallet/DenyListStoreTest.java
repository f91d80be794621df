package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.peer.AcceptanceStatus;

class DenyListStoreTest extends TwoPhoneFixture {
  @Test
  void acceptPayment_listedThenCleared_declinesOnlyMeanwhileDespiteReplayedList()
      throws IOException {
    bank.deniedIds = List.of(allowance.id());
    payee.online.synchronize();
    DenyList earlier = payee.wallet.findDenyList().orElseThrow();
    assertThat(payAndGetStatus()).isEqualTo(AcceptanceStatus.ALLOWANCE_DENIED);

    bank.deniedIds = List.of(new AllowanceId(1, 1));
    bank.advanceTime(1);
    payee.online.synchronize();
    payee.wallet.addDenyList(earlier);
    assertThat(payAndGetStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
  }

  @ParameterizedTest
  @CsvSource({"0, ACCEPTED", "2000, ALLOWANCE_DENIED"})
  void addDenyList_afterASynchronizationWithoutChange_appliesOnlyIfNewerThanTheGateways(
      long gatewayListAgeMillis, AcceptanceStatus expected) throws IOException {
    DenyList carried = bank.signer.signDenyList(bank.timeMillis, List.of(allowance.id()));
    bank.advanceTime(1_000);
    bank.denyListAgeMillis = gatewayListAgeMillis;
    payee.online.synchronize();

    payee.wallet.addDenyList(carried);

    assertThat(payAndGetStatus()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, false, ACCEPTED", "2000, false, ALLOWANCE_DENIED", "0, true, ALLOWANCE_DENIED"})
  void addDenyList_afterAStatusInADatagram_appliesOnlyIfNewerOrTheTokenKeyIsRevoked(
      long gatewayListAgeMillis, boolean isTokenKeyRevoked, AcceptanceStatus expected)
      throws IOException {
    payee.online.synchronize();
    DenyList carried = bank.signer.signDenyList(bank.timeMillis + 1_000, List.of(allowance.id()));
    bank.advanceTime(2_000);
    bank.denyListAgeMillis = gatewayListAgeMillis;
    bank.takeHttpCalls();
    payee.online.synchronize();
    assertThat(bank.takeHttpCalls()).isEmpty();
    if (isTokenKeyRevoked) {
      bank.revokeKey(KeyPurpose.SEALING);
      payee.wallet.addKeys(List.of(), bank.keys.getRevocations());
    }

    payee.wallet.addDenyList(carried);

    assertThat(payAndGetStatus()).isEqualTo(expected);
  }

  @Test
  void addDenyList_olderThanAnEqualListFromAPeer_isIgnored() {
    payee.wallet.addDenyList(bank.signer.signDenyList(2, List.of()));

    payee.wallet.addDenyList(bank.signer.signDenyList(1, List.of(allowance.id())));

    assertThat(payAndGetStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
  }

  @Test
  void addDenyList_notSignedByBank_isIgnored() {
    BankSigner forger =
        new BankSigner(
            bank.bankId,
            bank.signer.keyId(),
            TestBank.CRYPTO.importEd25519Key(SecretBytes.generate(bank.random)));

    payee.wallet.addDenyList(forger.signDenyList(1, List.of(allowance.id())));

    assertThat(payAndGetStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
  }

  @Test
  void acceptPayment_listSignedByRevokedKey_accepts() throws IOException {
    payee.wallet.addDenyList(bank.signer.signDenyList(Long.MAX_VALUE, List.of(allowance.id())));

    bank.revokeSigningKey();
    payer.online.synchronize();
    payee.online.synchronize();

    assertThat(payAndGetStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void synchronize_restoredBankWithAnEarlierDate_replacesTheOldClustersList(boolean wasDenied)
      throws IOException {
    bank.createBackup();
    bank.advanceTime(60_000);
    bank.deniedIds = wasDenied ? List.of(allowance.id()) : List.of();
    DenyList oldList = bank.signDenyList();
    payee.online.synchronize();
    bank.restoreBackup();
    bank.denyListAgeMillis = 60_000;
    bank.deniedIds = wasDenied ? List.of() : List.of(allowance.id());

    payee.online.synchronize();
    payee.wallet.addDenyList(oldList);

    assertThat(payAndGetStatus())
        .isEqualTo(wasDenied ? AcceptanceStatus.ACCEPTED : AcceptanceStatus.ALLOWANCE_DENIED);
  }

  private AcceptanceStatus payAndGetStatus() {
    return payer.payAmount(payee, 1).getStatus();
  }
}
