package org.offpay.banking;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.RefundDetails;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementQuery;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.query.ReadNames;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.transport.Futures;

/** Turns the events of one page into entries, with the names that their reader may see. */
final class StatementView {
  private final WalletId wallet;
  private final @Nullable DeviceId primaryId;
  private final boolean hasSignedPayments;
  private final boolean isForBank;
  private final Map<WalletId, String> walletNames = new ConcurrentHashMap<>();
  private final Map<DeviceId, String> deviceNames = new ConcurrentHashMap<>();

  StatementView(WalletId wallet, WalletProfile profile, StatementQuery query, boolean isForBank) {
    this.wallet = wallet;
    this.isForBank = isForBank;
    byte[] primaryKey = profile.publicKey();
    primaryId = primaryKey == null ? null : DeviceId.of(new WalletKey(primaryKey));
    hasSignedPayments = query.hasSignedPayments();
  }

  /** Makes at most one call to each shard, and omits the names on {@code unavailableShards}. */
  CompletableFuture<List<StatementEntry>> describeEvents(
      BankContext bank, List<LedgerEvent> events, List<Integer> unavailableShards) {
    List<DeviceId> devices =
        events.stream().flatMap(event -> findDevice(event).stream()).distinct().toList();
    Map<Integer, List<WalletId>> walletsByShard =
        events.stream()
            .flatMap(event -> findNamedCounterparty(event).stream())
            .distinct()
            .collect(Collectors.groupingBy(WalletId::shard, HashMap::new, Collectors.toList()));
    if (!devices.isEmpty()) {
      walletsByShard.putIfAbsent(wallet.shard(), List.of());
    }
    unavailableShards.forEach(walletsByShard::remove);
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    walletsByShard.forEach(
        (shard, wallets) ->
            reads.add(
                readNames(bank, shard, wallets, shard == wallet.shard() ? devices : List.of())));
    return Futures.collectResults(reads)
        .thenApplyAsync(
            unused -> events.stream().map(this::describeEvent).toList(), bank.workers());
  }

  private CompletableFuture<Void> readNames(
      BankContext bank, int shard, List<WalletId> wallets, List<DeviceId> devices) {
    ReadNames query =
        new ReadNames(
            wallets.stream().mapToLong(WalletId::value).toArray(),
            wallet,
            devices.stream().map(DeviceId::toBytes).toList());
    return bank.ledger()
        .callShard(shard, query)
        .thenAcceptAsync(
            result -> {
              addNames(walletNames, wallets, result.walletNames());
              addNames(deviceNames, devices, result.deviceNames());
            },
            bank.workers());
  }

  private static <K> void addNames(Map<K, String> target, List<K> keys, List<String> names) {
    for (int index = 0; index < keys.size(); index++) {
      if (!names.get(index).isEmpty()) {
        target.put(keys.get(index), DisplayNames.sanitize(names.get(index)));
      }
    }
  }

  private StatementEntry describeEvent(LedgerEvent event) {
    // The request ids of earlier releases are wholly random, and so name no device.
    Optional<DeviceId> device =
        findDevice(event)
            .filter(
                id ->
                    event.refund() != null || id.equals(primaryId) || deviceNames.containsKey(id));
    return StatementEntry.of(
        wallet,
        event,
        new StatementEntry.Annotations(
            findNamedCounterparty(event).map(walletNames::get).orElse(null),
            device.orElse(null),
            device.map(deviceNames::get).orElse(null),
            hasSignedPayments ? event.signedPayment() : null,
            isForBank));
  }

  /** A payee showed its name in the payment request. A payer disclosed none. */
  private Optional<WalletId> findNamedCounterparty(LedgerEvent event) {
    boolean isPayee =
        (event.type() == EventType.PAYMENT && wallet.equals(event.wallet()))
            || (event.type() == EventType.REFUND && wallet.equals(event.recipient()));
    return Optional.ofNullable(isPayee || isForBank ? event.findCounterparty(wallet) : null);
  }

  private Optional<DeviceId> findDevice(LedgerEvent event) {
    SignedPayment payment = event.signedPayment();
    if (payment != null && wallet.equals(event.recipient())) {
      return Optional.of(payment.payment().requestId().getDeviceId());
    }
    return Optional.ofNullable(event.refund())
        .filter(refund -> wallet.equals(event.wallet()) && event.findChargebackReference() == null)
        .map(RefundDetails::deviceId);
  }
}
