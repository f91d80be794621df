package org.offpay.consensus.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.Membership;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.recovery.IncarnationStore;
import org.offpay.consensus.recovery.MemberReport;
import org.offpay.consensus.recovery.RecoveryRounds.Wait;
import org.offpay.consensus.recovery.ShutdownRecord;
import org.offpay.consensus.recovery.StateQuery;
import org.offpay.consensus.recovery.StateQuery.Purpose;
import org.offpay.consensus.recovery.StateQuery.Response;
import org.offpay.consensus.recovery.VoterState;
import org.offpay.ledgerclient.admin.RecoveryConsent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Both ends of the exchange by which a replica resumes without a recovery. Its own files cannot
 * show that the node has run elsewhere, or that its disk was not replaced by a copy during a
 * reboot.
 */
final class RestartProtocol {
  private static final Logger logger = LoggerFactory.getLogger(RestartProtocol.class);
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 1_000;

  /** {@code nonce} is null until the token has been confirmed to the start with that nonce. */
  private record Token(long value, @Nullable Long nonce) {
    boolean confirmsQuery(StateQuery query) {
      return value == query.token() && (nonce == null || nonce == query.nonce());
    }
  }

  private final ReplicaContext context;
  private final IncarnationStore incarnations;
  private final Map<Integer, Token> tokensByNodeId = new ConcurrentHashMap<>();

  /** The copy in tmpfs names the witness even if the disk was rolled back to before the stop. */
  private final List<Path> shutdownFiles = new ArrayList<>();

  RestartProtocol(ReplicaContext context) throws IOException {
    this.context = context;
    Path recordFile = context.host().getRecordFile(context.options().groupId());
    incarnations = new IncarnationStore(context.host().nodeId(), recordFile);
    if (recordFile != null) {
      shutdownFiles.add(Path.of(recordFile + ".shutdown"));
    }
    shutdownFiles.add(context.options().directory().resolve("shutdown"));
  }

  IncarnationStore getIncarnations() {
    return incarnations;
  }

  /** Records what {@code query} tells about its sender. Thread-safe. */
  Response answerQuery(int senderId, StateQuery query, Supplier<MemberReport> reportSource) {
    Token token =
        tokensByNodeId.compute(
            senderId,
            (nodeId, previous) -> {
              if (query.purpose() == Purpose.SHUT_DOWN) {
                return new Token(query.token(), null);
              }
              return previous != null && previous.confirmsQuery(query)
                  ? new Token(query.token(), query.nonce())
                  : null;
            });
    context.failureHandler().runOrFail(() -> incarnations.mergeKnown(query.incarnations()));
    return new Response(reportSource.get(), token != null, incarnations.getKnown());
  }

  /** Returns the responses by node id, or none if the replica is stopped meanwhile. */
  Map<Integer, Response> askNodes(Collection<Integer> nodeIds, StateQuery query, long timeoutMillis)
      throws IOException {
    CompletableFuture<Map<Integer, Response>> call =
        query.collectResponses(context.channel(), nodeIds, timeoutMillis);
    CompletableFuture.anyOf(call, context.stopRequest()).join();
    Map<Integer, Response> responses = call.getNow(Map.of());
    for (Response response : responses.values()) {
      incarnations.mergeKnown(response.incarnations());
    }
    return responses;
  }

  /**
   * Returns why the replica needs a recovery, if it does. A replica with current files waits until
   * a majority knows no later incarnation, and until its witness, if it has one, has answered.
   *
   * @param isWaitOverridden receives each wait
   */
  Optional<String> findRecoveryCause(
      ReplicaStorage storage, Supplier<Membership> desired, Predicate<Wait> isWaitOverridden)
      throws IOException {
    ShutdownRecord shutdown = readShutdownRecord();
    boolean needsToken = !storage.getRecord().hasStateAtStart();
    if (needsToken && shutdown != null) {
      storage.getRecord().setStateAtStart(shutdown.state());
      incarnations.setOwnNumber(shutdown.incarnation());
    }
    Optional<String> cause = storage.getVotes().findRecoveryCause();
    MemberReport local = storage.createReport();
    MemberReport longest = local;
    Set<Integer> answeredIds = new HashSet<>(Set.of(context.host().nodeId()));
    // One nonce for this start, so that the witness can repeat an answer that was lost.
    long nonce = new SecureRandom().nextLong();
    while (cause.isEmpty()) {
      Set<Integer> nodeIds = new TreeSet<>(desired.get().nodeIds());
      nodeIds.addAll(longest.members().getAllIds());
      nodeIds.removeAll(answeredIds);
      StateQuery query =
          new StateQuery(
              nonce,
              Long.MAX_VALUE,
              Purpose.RESUME,
              shutdown == null ? 0 : shutdown.token(),
              incarnations.getKnown());
      Map<Integer, Response> responses = askNodes(nodeIds, query, StateQuery.TIMEOUT_MILLIS);
      answeredIds.addAll(responses.keySet());
      for (Response response : responses.values()) {
        needsToken &= !response.hasToken();
        longest =
            longest.logTail().isBehind(response.report().logTail()) ? response.report() : longest;
      }
      boolean hasQuorum = longest.members().isQuorum(answeredIds);
      List<Integer> missingIds =
          longest.members().getAllIds().stream().filter(id -> !answeredIds.contains(id)).toList();
      if (context.stopRequest().isDone()) {
        return Optional.of("it was stopped before the other members answered");
      } else if (incarnations.isSuperseded()) {
        return Optional.of("this node has since recovered with other files");
      } else if (shutdown != null && !answeredIds.contains(shutdown.witnessId())) {
        if (!missingIds.contains(shutdown.witnessId())) {
          return Optional.of("the witness of its stop has left the group");
        }
        missingIds = List.of(shutdown.witnessId());
      } else if (needsToken) {
        return Optional.of("it has no recovery record, and no witness confirms its stop");
      } else if (hasQuorum) {
        storage.getRecord().rewriteFile();
        return Optional.empty();
      }
      if (isWaitOverridden.test(
          new Wait(
              missingIds,
              "it has restarted; it waits for an answer from nodes " + missingIds,
              hasQuorum ? RecoveryConsent.RESUME : null))) {
        return Optional.of("the witness of its stop does not answer");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MILLIS));
    }
    return cause;
  }

  /**
   * Finds a witness for the stopped replica if a member is down or cannot flush its log, since a
   * recovery would wait for that member. There is only one: with two, the same disk could resume
   * once with each.
   */
  void recordShutdown(Members members, VoterState state) throws IOException {
    Set<Integer> responsiveIds = findResponsiveIds(members, Purpose.REPORT);
    if (responsiveIds.size() >= members.getAllIds().size() - 1) {
      return;
    }
    if (responsiveIds.isEmpty()) {
      // A witness needs no disk, so a member with a slow one is better than none.
      responsiveIds = findResponsiveIds(members, Purpose.RESUME);
    }
    if (responsiveIds.isEmpty()) {
      return;
    }
    int witnessId = Collections.min(responsiveIds);
    long token = new SecureRandom().nextLong() | 1;
    Response response =
        createQuery(Purpose.SHUT_DOWN, token)
            .collectResponses(context.channel(), List.of(witnessId), SHUTDOWN_TIMEOUT_MILLIS)
            .join()
            .get(witnessId);
    if (response != null && response.hasToken()) {
      for (Path file : shutdownFiles) {
        new ShutdownRecord(witnessId, token, incarnations.getOwnNumber(), state).writeFile(file);
      }
      logger.info(
          "Node {} is the witness of this replica's stop in group {}",
          witnessId,
          context.options().groupId());
    }
  }

  private Set<Integer> findResponsiveIds(Members members, Purpose purpose) {
    return createQuery(purpose, 0)
        .collectResponses(context.channel(), members.getAllIds(), SHUTDOWN_TIMEOUT_MILLIS)
        .join()
        .keySet();
  }

  /** Call it before the replica takes part in Raft. */
  void deleteShutdownRecord() throws IOException {
    for (Path file : shutdownFiles) {
      Files.deleteIfExists(file);
    }
  }

  private @Nullable ShutdownRecord readShutdownRecord() throws IOException {
    for (Path file : shutdownFiles) {
      ShutdownRecord shutdown = ShutdownRecord.readFile(file);
      if (shutdown != null) {
        return shutdown;
      }
    }
    return null;
  }

  private StateQuery createQuery(Purpose purpose, long token) {
    return new StateQuery(Long.MAX_VALUE, purpose, token, incarnations.getKnown());
  }
}
