package org.offpay.wallet;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.history.EventType;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.AllowancePage.AllowanceUsage;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.api.wallet.SyncUpdates;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncBalance;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.SyncStatus;
import org.offpay.protocol.sync.TokenKeys;
import org.offpay.protocol.sync.WalletVersions;
import org.offpay.protocol.upload.UploadResult;

/** The sync message of {@link TestBank}. Its caller holds the bank's lock. */
final class TestSyncEndpoint {
  /** The tokens of all datagrams so far, in hexadecimal. */
  final List<String> datagramTokens = new ArrayList<>();

  volatile long decisionDelayMillis;

  /** Refuses each request for the statement, as a gateway does while any shard is down. */
  volatile boolean isStatementUnavailable;

  final AtomicInteger refusedStatementCount = new AtomicInteger();

  private final TestBank bank;
  private final Cipher cipher = AesGcm.createCipher();
  private final Random random = new Random(2);

  TestSyncEndpoint(TestBank bank) {
    this.bank = bank;
  }

  /** Answers under a revoked key too, so that no test waits for a timeout. */
  byte[] answerDatagram(byte[] datagram) {
    TokenKeys keys = bank.createTokenKeys(DatagramToken.findKeyId(datagram));
    DatagramToken token = keys.recoverToken(datagram);
    datagramTokens.add(HexFormat.of().formatHex(token.encode()));
    SyncResponse response =
        answerRequest(SyncRequest.decode(token.decryptRequest(cipher, datagram)))
            .shortenTo(datagram.length - DatagramToken.RESPONSE_OVERHEAD);
    return token.encryptResponse(cipher, random, datagram, response.encode());
  }

  /** Reads the status before the packets, which is the earliest that a gateway may. */
  SyncResponse answerRequest(SyncRequest request) {
    SyncSection.Claims claims = request.section() == null ? null : request.section().claims();
    SyncStatus status = claims != null && claims.readsStatus() ? readStatus(claims) : null;
    bank.advanceTime(decisionDelayMillis);
    List<UploadResult> results = bank.decidePackets(request.packets());
    TokenKeys keys = bank.createTokenKeys(bank.signer.keyId());
    SyncUpdates updates =
        request.holdings() == null
            ? SyncUpdates.ofDenyListDate(
                status == null ? null : bank.signDenyList().getIssuedAtMillis())
            : readUpdates(request, claims, status);
    return new SyncResponse(
            bank.getInfo().version(),
            0,
            results,
            Stream.generate(() -> keys.issueToken(random)).limit(request.tokenCount()).toList(),
            updates.problem() == null ? null : new SyncRefusal(SyncRefusal.Reason.UNAVAILABLE, 0),
            status,
            claims == null || claims.balanceRead() == SyncSection.BalanceRead.NONE
                ? null
                : readBalance(claims.wallet()),
            updates.encode())
        .withVersionOf(request);
  }

  private SyncStatus readStatus(SyncSection.Claims claims) {
    WalletId wallet = claims.wallet();
    List<SyncStatus.Usage> usages = new ArrayList<>();
    SortedMap<Long, Integer> signingKeyIds = new TreeMap<>();
    int releasedCount = 0;
    for (AllowanceUsage usage : bank.listAllowances(wallet).allowances()) {
      Allowance terms = usage.allowance().signedAllowance().allowance();
      if (usage.released()) {
        releasedCount++;
      } else {
        signingKeyIds.put(terms.firstSerial(), bank.signer.keyId());
        usages.add(
            new SyncStatus.Usage(
                terms.firstSerial(), terms.ceiling() - usage.spent(), usage.decidedCount()));
      }
    }
    long transferTotal =
        Stream.of(EventType.PAYMENT, EventType.REFUND, EventType.COMPENSATION)
            .mapToLong(
                type ->
                    bank.ledger.sumEvents(
                        type,
                        event ->
                            wallet.equals(event.wallet())
                                ? type != EventType.PAYMENT
                                : wallet.equals(event.recipient())))
            .sum();
    return new SyncStatus(
        bank.timeMillis,
        new WalletVersions(
            bank.signDenyList().getChecksum(),
            WalletVersions.computeDigest(
                bank.certifyPayee(wallet, claims.key()).certificate().encodeBody()),
            WalletVersions.digestAllowances(signingKeyIds),
            transferTotal + releasedCount),
        usages);
  }

  private SyncBalance readBalance(WalletId wallet) {
    Balance read = bank.readBalance(wallet);
    return new SyncBalance(
        read.bankTimeMillis(), read.balance(), read.escrow(), read.requestSequence(), false);
  }

  private SyncUpdates readUpdates(
      SyncRequest request, SyncSection.Claims claims, SyncStatus status) {
    SyncHoldings holdings = request.holdings();
    BankInfo info = bank.getInfo().version() == holdings.bankVersion() ? null : bank.getInfo();
    if (status == null) {
      return new SyncUpdates(info, null, null, null, null, null, null, null);
    }
    WalletVersions held = holdings.versions();
    WalletVersions current = status.versions();
    DenyList denyList = held.lacksDenyList(current) ? bank.signDenyList() : null;
    PayeeIdentity identity =
        held.lacksIdentity(current) ? bank.certifyPayee(claims.wallet(), claims.key()) : null;
    AllowancePage allowances =
        held.lacksAllowances(current) ? bank.listAllowances(claims.wallet()) : null;
    StatementPage statement =
        info == null
                && holdings.statementLimit() > 0
                && held.lacksStatement(
                    request.hasExtension(SyncExtensions.Tag.CREDITS_IN_TRANSIT)
                        ? readStatus(claims).versions()
                        : current)
            ? bank.ledger.readStatement(
                claims.wallet(),
                Long.parseLong("0" + holdings.statementCursor()),
                holdings.statementLimit())
            : null;
    Problem problem = null;
    if (statement != null && isStatementUnavailable) {
      refusedStatementCount.incrementAndGet();
      problem = Problem.of(ErrorCode.UNAVAILABLE, "a shard is down");
      statement = null;
    }
    return new SyncUpdates(
        info,
        denyList,
        bank.signDenyList().getIssuedAtMillis(),
        identity,
        allowances,
        statement,
        problem,
        info == null && request.findLoad() != null ? bank.answerLoad(request.findLoad()) : null);
  }
}
