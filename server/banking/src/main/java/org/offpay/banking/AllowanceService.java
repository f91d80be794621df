package org.offpay.banking;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.AllowancePage.AllowanceUsage;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.IssueCappedAllowance;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.query.AllowanceState;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.keys.KeyPurpose;

/** Issues allowances within the policy, and lists them. */
public final class AllowanceService {
  private static final int PAGE_SIZE = 100;

  private final BankContext bank;
  private final Policies policies;
  private final SecureRandom random = new SecureRandom();

  AllowanceService(BankContext bank, Policies policies) {
    this.bank = bank;
    this.policies = policies;
  }

  public CompletableFuture<IssuedAllowance> issueAllowance(
      AuthenticatedWallet caller, AllowanceRequest request) {
    caller.requirePrimaryKey("load money");
    return selectPolicy(caller, request)
        .thenCompose(policy -> decideIssue(caller, request, policy))
        .thenApplyAsync(
            terms -> signWithTickets(toAllowance(terms), bank.getSigner(terms.signingKeyId())),
            bank.workers());
  }

  /**
   * Returns an allowance with tickets under the current keys, to the holder of its payer key only.
   */
  public CompletableFuture<IssuedAllowance> reissueAllowance(
      AuthenticatedWallet caller, long firstSerial) {
    WalletId wallet = caller.getWallet();
    WalletKey key = caller.request().claims().key();
    return bank.ledger()
        .callHomeShard(wallet, new ListAllowances(wallet, firstSerial, 1))
        .thenApplyAsync(
            result ->
                result.allowances().stream()
                    .map(state -> toAllowance(state.terms()))
                    .filter(
                        terms -> terms.firstSerial() == firstSerial && terms.payerKey().equals(key))
                    .map(terms -> signWithTickets(terms, bank.getKeys().getSigner()))
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new ApiException(
                                ErrorCode.NOT_FOUND,
                                "this key has no allowance with first_serial " + firstSerial)),
            bank.workers());
  }

  private IssuedAllowance signWithTickets(Allowance allowance, BankSigner signer) {
    return IssuedAllowance.of(
        signer.signAllowance(allowance),
        policies.getCachedPolicy().hasSealingTickets()
            ? bank.getKeys().getTicketKeys().issueBook(allowance, signer)
            : null);
  }

  /** Signs each under the current key, so that a wallet can replace those of a revoked key. */
  public CompletableFuture<AllowancePage> listAllowances(WalletId wallet, long fromSerial) {
    return bank.ledger()
        .callHomeShard(wallet, new ListAllowances(wallet, fromSerial, PAGE_SIZE + 1))
        .thenApplyAsync(result -> createPage(result.allowances()), bank.workers());
  }

  private AllowancePage createPage(List<AllowanceState> states) {
    BankSigner signer = bank.getKeys().getSigner();
    List<AllowanceUsage> allowances = new ArrayList<>();
    for (AllowanceState state : states.subList(0, Math.min(states.size(), PAGE_SIZE))) {
      IssuedAllowance allowance =
          IssuedAllowance.of(signer.signAllowance(toAllowance(state.terms())));
      allowances.add(
          new AllowanceUsage(allowance, state.spent(), state.decidedCount(), state.released()));
    }
    return new AllowancePage(
        allowances, states.size() > PAGE_SIZE ? states.get(PAGE_SIZE).terms().firstSerial() : null);
  }

  static Allowance toAllowance(AllowanceTerms terms) {
    return new Allowance(
        terms.wallet(),
        ByteReader.parseMessage("allowance id", terms.allowanceId(), AllowanceId::readFrom),
        new WalletKey(terms.payerKey()),
        terms.ceiling(),
        terms.maxPaymentAmount(),
        terms.firstSerial(),
        terms.serialCount(),
        terms.expiresAtMillis(),
        terms.uploadDeadlineMillis());
  }

  /** A refusal needs the latest policy. A retry needs none, because it gets the stored answer. */
  private CompletableFuture<Policy> selectPolicy(
      AuthenticatedWallet caller, AllowanceRequest request) {
    Policy cached = policies.getCachedPolicy();
    return caller.isSequenceUsed() || findViolation(caller, request, cached).isEmpty()
        ? completedFuture(cached)
        : policies.readPolicy().thenApply(VersionedPolicy::policy);
  }

  private CompletableFuture<AllowanceTerms> decideIssue(
      AuthenticatedWallet caller, AllowanceRequest request, Policy policy) {
    WalletId wallet = caller.getWallet();
    Optional<String> violation = findViolation(caller, request, policy);
    if (violation.isPresent()) {
      Reply.Refusal refusal = new Reply.Refusal(RefusalCode.POLICY_VIOLATION, violation.get());
      return bank.ledger()
          .callHomeShard(
              wallet, new RecordRefusal.OfAllowance(wallet, caller.authorizeWrite(), refusal));
    }
    IssueAllowance issue = createCommand(caller, request, policy);
    Long maxEscrow = policy.allowanceLimits().maxEscrow();
    return bank.ledger()
        .executeDebit(maxEscrow == null ? issue : new IssueCappedAllowance(issue, maxEscrow));
  }

  private Optional<String> findViolation(
      AuthenticatedWallet caller, AllowanceRequest request, Policy policy) {
    RequestedTerms terms = RequestedTerms.resolve(request, policy.allowanceLimits());
    return terms
        .findViolation(policy.allowanceLimits(), policy.currency())
        .or(
            () ->
                checkKeyValidity(
                    bank.getKeys(),
                    caller.state().timeMillis() + terms.lifetimeMillis() + terms.graceMillis()));
  }

  /** Phones cannot spend an allowance that outlives the signing key or the sealing key. */
  static Optional<String> checkKeyValidity(OnlineKeys keys, long uploadDeadlineMillis) {
    return checkKeyValidity(
            keys, KeyPurpose.SIGNING, keys.getSigner().keyId(), uploadDeadlineMillis)
        .or(
            () ->
                checkKeyValidity(
                    keys,
                    KeyPurpose.SEALING,
                    keys.getTicketKeys().getSealingKeyId(),
                    uploadDeadlineMillis));
  }

  private static Optional<String> checkKeyValidity(
      OnlineKeys keys, KeyPurpose purpose, int keyId, long uploadDeadlineMillis) {
    return keys.getPublicKeys()
        .findKey(purpose, keyId)
        .filter(key -> key.notAfterMillis() < uploadDeadlineMillis)
        .map(
            key ->
                "the upload deadline %s is after the expiry of the bank's %s key, %s"
                    .formatted(
                        Instant.ofEpochMilli(uploadDeadlineMillis),
                        ApiJson.formatEnum(purpose),
                        Instant.ofEpochMilli(key.notAfterMillis())));
  }

  private IssueAllowance createCommand(
      AuthenticatedWallet caller, AllowanceRequest request, Policy policy) {
    RequestedTerms terms = RequestedTerms.resolve(request, policy.allowanceLimits());
    byte[] allowanceId = new byte[AllowanceId.LENGTH];
    random.nextBytes(allowanceId);
    IssueAllowance.Parameters parameters =
        new IssueAllowance.Parameters(
            allowanceId,
            requireNonNullElse(request.payerKey(), caller.request().claims().key()).toBytes(),
            terms.ceiling(),
            Math.min(terms.ceiling(), policy.allowanceLimits().maxPaymentAmount()),
            terms.serialCount(),
            terms.lifetimeMillis(),
            terms.graceMillis(),
            policy.retentionMillis(),
            bank.getKeys().getSigner().keyId());
    return new IssueAllowance(caller.getWallet(), caller.authorizeWrite(), parameters, false);
  }
}
