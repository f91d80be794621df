package org.offpay.gateway.warmup;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.query.ListDeniedAllowances;
import org.offpay.ledger.api.query.ListPendingCredits;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.ReadEntryFormat;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadStatementSources;
import org.offpay.ledger.api.query.ReadSyncState;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.ScanStatement;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.ShardHandler;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.ledgerclient.shard.VerdictRequest;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Signature;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletKey;

/** Stands in for every shard during warm-up: it settles any payment and knows one wallet. */
record LoopbackNode(WalletKey walletKey) implements ShardHandler {
  static final int SHARD_COUNT = 3;

  static Topology createTopology(Address address) {
    return new Topology(
        SHARD_COUNT,
        List.of(new Topology.Node(0, address, "loopback", 0)),
        List.of(),
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> new Topology.Shard(shard, List.of(0), 0, Topology.ShardState.ACTIVE))
            .toList(),
        List.of());
  }

  @Override
  public CompletableFuture<SignedDecisions> answerPayments(int shard, VerdictRequest request) {
    SignedDecisions answers = SignedDecisions.allocate(request.getCount());
    int signingKeyId = request.getSigningKeyId(0);
    Verdict receipt =
        new Verdict(
            new PaymentId(new byte[PaymentId.LENGTH]),
            Outcome.SETTLED,
            1,
            signingKeyId,
            new Signature(new byte[Signature.LENGTH]));
    for (int index = 0; index < request.getCount(); index++) {
      answers.setDecision(index, Decision.pack(Outcome.SETTLED, signingKeyId, 1));
      answers.setSignature(index, receipt);
    }
    // A branch that was never taken is compiled as a trap, which the first rejection would hit.
    if (request.getCount() % 8 == 0) {
      answers.setDecision(
          0,
          request.getCount() % 16 == 0
              ? Decision.pack(Outcome.EXPIRED)
              : SignedDecisions.INVALID_SIGNATURE);
    }
    return CompletableFuture.completedFuture(answers);
  }

  @Override
  public CompletableFuture<long[]> decidePayments(int shard, ByteBuffer payments) {
    throw new UnsupportedOperationException("a gateway sends only unverified payments");
  }

  @Override
  public CompletableFuture<Reply> executeRequest(
      int shard, ShardRequest<?> request, byte[] encodedRequest) {
    return CompletableFuture.completedFuture(new Reply.Success(answerQuery(shard, request)));
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus() {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException("the loopback node has no status"));
  }

  private Object answerQuery(int shard, ShardRequest<?> request) {
    if (request instanceof ListPendingCredits) {
      return new ListPendingCredits.Result(
          shard,
          new long[0],
          new long[shard % 2],
          Collections.nCopies(shard % 2, List.of(new PendingCredits.Credit(1, 1))));
    }
    WalletProfile profile =
        new WalletProfile("warm-up", "warm-up", walletKey.toBytes(), 1, WalletStatus.ACTIVE);
    if (request instanceof ReadSyncState) {
      return new ReadSyncState.Result(
          profile, null, List.of(new ReadSyncState.Usage(0, 1, 1)), 0, SHARD_COUNT, 0, false);
    }
    if (request instanceof ReadStatementSources) {
      return new ReadStatementSources.Result(0, null, SHARD_COUNT);
    }
    if (request instanceof ListDeniedAllowances) {
      return new ListDeniedAllowances.Result(0, List.of(), List.of());
    }
    if (request instanceof ReadWallet) {
      return new WalletState(profile, 0, 0, 0, new long[SHARD_COUNT], 0);
    }
    if (request instanceof ReadEntryFormat) {
      return EntryFormat.V6;
    }
    if (request instanceof ReadShard) {
      return new ShardState(shard, SHARD_COUNT, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    }
    if (request instanceof ScanStatement) {
      return new ScanStatement.Result(new FeedPage(List.of(), 0, 0, 0), 0, 0);
    }
    return request instanceof IssueAllowance issue ? createTerms(issue) : new Document(0, null);
  }

  private static AllowanceTerms createTerms(IssueAllowance issue) {
    IssueAllowance.Parameters terms = issue.parameters();
    return new AllowanceTerms(
        issue.wallet(),
        terms.allowanceId(),
        terms.payerKey(),
        terms.ceiling(),
        terms.maxPaymentAmount(),
        /* firstSerial= */ 0,
        terms.serialCount(),
        /* expiresAtMillis= */ 1,
        /* uploadDeadlineMillis= */ 1,
        /* retireAtMillis= */ 1,
        terms.signingKeyId());
  }
}
