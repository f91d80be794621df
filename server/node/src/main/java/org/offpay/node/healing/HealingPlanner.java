package org.offpay.node.healing;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.tls.Identity;
import org.offpay.ledgerclient.placement.HealingReport;
import org.offpay.ledgerclient.placement.HealingReport.State;
import org.offpay.ledgerclient.placement.HealingSettings;
import org.offpay.ledgerclient.placement.ShardMove;
import org.offpay.ledgerclient.placement.ShardPlacement;
import org.offpay.ledgerclient.placement.ShardStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, after each poll, which moves start and which placements are published. In order:
 *
 * <ol>
 *   <li>A move that is in the topology continues, whoever began it, or is cancelled.
 *   <li>A replica that has been down for the delay is replaced.
 *   <li>A healthy shard spreads over more zones, onto nodes that have been up for the delay.
 *   <li>Such a node gets back its share of replicas if 2 took any, and the leaders are evened.
 * </ol>
 *
 * <p>A node receives one replica at a time and sends one. It does no I/O, and is confined to one
 * thread.
 */
final class HealingPlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealingPlanner.class);

  /** A node whose moves keep failing is tried after up to 2^4 delays. */
  private static final int MAX_BACKOFF_EXPONENT = 4;

  /** {@code vacatedNodeIds} must be stored before {@code placements} are published. */
  record Plan(List<Shard> placements, List<Integer> vacatedNodeIds, HealingReport report) {}

  private record Backoff(int failureCount, long endMillis) {}

  private record Reason(State state, String description) {}

  private final ClusterObserver observer;
  private final Map<Integer, ShardMove> movesByShardId = new TreeMap<>();
  private final Map<Integer, Backoff> backoffsByNodeId = new HashMap<>();
  private long timeMillis;
  private long commandHeartbeat;
  private long heartbeatMillis;

  HealingPlanner(ClusterObserver observer) {
    this.observer = observer;
  }

  /** Call it once after each of the observer's polls. */
  Plan createPlan(HealingSettings settings) {
    timeMillis += observer.getElapsedMillis();
    if (settings.commandHeartbeat() != commandHeartbeat) {
      commandHeartbeat = settings.commandHeartbeat();
      heartbeatMillis = timeMillis;
    }
    boolean isCommandRunning =
        commandHeartbeat != 0
            && timeMillis - heartbeatMillis < HealingSettings.HEARTBEAT_TIMEOUT.toMillis();
    Round round = new Round(settings);
    if (settings.paused() || isCommandRunning) {
      movesByShardId.clear();
      round.reportSuspension(settings.paused() ? "'offpay healing resume'" : "a topology command");
    } else {
      round.planMoves();
    }
    return round.toPlan();
  }

  /** Returns the leader from which a new replica will download the shard. */
  private static int selectSender(ShardStatus shard, Shard target) {
    Integer leaderId = shard.leaderId();
    return leaderId != null && target.replicas().contains(leaderId)
        ? leaderId
        : target.preferredLeader();
  }

  private static String formatNode(int nodeId) {
    return Identity.ofNode(nodeId).name();
  }

  /** The decisions that follow from one poll. */
  private final class Round {
    private final Topology topology = observer.getTopology();
    private final List<ShardStatus> shards = observer.getShards();
    private final ShardPlacement placement =
        new ShardPlacement(topology.nodes(), topology.shards(), observer.getLoad());
    private final Set<Integer> receivingIds = new HashSet<>();
    private final Set<Integer> sendingIds = new HashSet<>();
    private final Map<Integer, Shard> placements = new TreeMap<>();
    private final Map<Reason, List<Integer>> shardIdsByReason = new LinkedHashMap<>();
    private final Duration delay;
    private final Set<Integer> vacatedIds;

    Round(HealingSettings settings) {
      delay = settings.getDelay();
      vacatedIds = new TreeSet<>(settings.vacatedNodeIds());
      vacatedIds.removeIf(nodeId -> topology.findNode(nodeId).isEmpty());
    }

    void reportSuspension(String cause) {
      for (ShardStatus shard : shards) {
        for (int nodeId : shard.placement().replicas()) {
          if (shard.isDown(nodeId)) {
            addTask(shard, State.WAITING, "waits for %s to replace %s", cause, formatNode(nodeId));
          }
        }
      }
    }

    void planMoves() {
      shards.forEach(this::continueMove);
      listIdleShards().forEach(this::replaceOverdueReplica);
      if (observer.isUpgradeRunning()) {
        return;
      }

      Set<Integer> stableIds = observer.listWorkingNodes(delay);
      Set<Integer> returnedIds = new TreeSet<>(vacatedIds);
      returnedIds.retainAll(stableIds);
      boolean isFinished = true;
      for (ShardStatus shard : listIdleShards()) {
        int shardId = shard.placement().id();
        isFinished &=
            shard.isFullyReplicated()
                && !improveShard(shard, stableIds, ids -> placement.findBetterSpread(shardId, ids))
                && !improveShard(
                    shard, returnedIds, ids -> placement.findBetterBalance(shardId, ids));
      }
      if (movesByShardId.isEmpty()
          && !returnedIds.isEmpty()
          && !moveLeader(stableIds)
          && isFinished) {
        vacatedIds.removeAll(returnedIds);
      }
    }

    private List<ShardStatus> listIdleShards() {
      return shards.stream()
          .filter(shard -> !movesByShardId.containsKey(shard.placement().id()))
          .filter(shard -> !placements.containsKey(shard.placement().id()))
          .toList();
    }

    private void continueMove(ShardStatus shard) {
      int shardId = shard.placement().id();
      ShardMove move = movesByShardId.get(shardId);
      if (move != null && isStillValid(shard, move.getTarget())) {
        advanceMove(shard, move, observer.getElapsedMillis());
      } else if (shard.leaderId() != null && shard.findMembershipProblem().isPresent()) {
        advanceMove(shard, new ShardMove(shard.placement(), delay), 0);
      } else {
        movesByShardId.remove(shardId);
      }
    }

    /** A move that only waits for a new member's download must not delay a replacement. */
    private boolean isStillValid(ShardStatus shard, Shard target) {
      List<Integer> nodeIds = target.replicas();
      boolean needsReplacement =
          shard.leaderId() != null
              && shard.listMembers().equals(nodeIds)
              && nodeIds.stream().anyMatch(nodeId -> observer.isOverdue(shard, nodeId, delay));
      return !needsReplacement
          && nodeIds.stream().allMatch(nodeId -> topology.findNode(nodeId).isPresent());
    }

    private void advanceMove(ShardStatus shard, ShardMove move, long elapsedMillis) {
      Shard target = move.getTarget();
      ShardMove.Step step = move.selectStep(topology, shard, observer.getLoad(), elapsedMillis);
      movesByShardId.remove(target.id());
      if (step instanceof ShardMove.Fail failure) {
        LOGGER.warn("Healing gives up a move: {}", failure.reason());
        ShardMove.findCancellation(shard)
            .ifPresent(members -> placements.put(target.id(), members));
        shard.listJoiningNodes().forEach(this::extendBackoff);
      } else if (!(step instanceof ShardMove.Finish)) {
        if (step instanceof ShardMove.Publish publish) {
          placements.put(target.id(), publish.placement());
        }
        movesByShardId.put(target.id(), move);
        placement.setShard(target);
        target.replicas().stream().filter(id -> !shard.isComplete(id)).forEach(receivingIds::add);
        sendingIds.add(selectSender(shard, target));
        addTask(shard, State.MOVING, "moves replicas to nodes %s", target.replicas());
      }
    }

    private void extendBackoff(int nodeId) {
      Backoff previous = backoffsByNodeId.get(nodeId);
      int failureCount = previous == null ? 1 : previous.failureCount() + 1;
      long waitMillis = delay.toMillis() << Math.min(failureCount, MAX_BACKOFF_EXPONENT);
      backoffsByNodeId.put(nodeId, new Backoff(failureCount, timeMillis + waitMillis));
    }

    private void replaceOverdueReplica(ShardStatus shard) {
      if (shard.leaderId() == null) {
        return;
      }
      List<Integer> nodeIds = shard.placement().replicas();
      Optional<Integer> overdueId =
          nodeIds.stream().filter(nodeId -> observer.isOverdue(shard, nodeId, delay)).findFirst();
      if (overdueId.isPresent()) {
        replaceReplica(shard, overdueId.get());
        return;
      }
      boolean hasSpare = topology.nodes().size() > nodeIds.size();
      nodeIds.stream()
          .filter(nodeId -> hasSpare && shard.isDown(nodeId))
          .forEach(
              nodeId ->
                  addTask(
                      shard,
                      State.WAITING,
                      "replaces %s once it has been down for %d s",
                      formatNode(nodeId),
                      delay.toSeconds()));
    }

    private void replaceReplica(ShardStatus shard, int leavingId) {
      Set<Integer> spareIds = observer.listWorkingNodes(Duration.ZERO);
      shard.placement().replicas().forEach(spareIds::remove);
      Optional<Shard> target =
          placement.findReplacement(
              shard.placement().id(),
              leavingId,
              nodeId -> spareIds.contains(nodeId) && findObstacle(shard, nodeId).isEmpty());
      if (target.isEmpty()) {
        addTask(
            shard,
            State.BLOCKED,
            "cannot replace %s: %s",
            formatNode(leavingId),
            spareIds.isEmpty()
                ? "no other node is up; start it, or add a node"
                : describeObstacles(shard, spareIds));
      } else if (startMove(shard, target.get())) {
        vacatedIds.add(leavingId);
      }
    }

    /** Returns whether {@code search} finds a better placement, even if it cannot start now. */
    private boolean improveShard(
        ShardStatus shard,
        Set<Integer> candidateIds,
        Function<Predicate<Integer>, Optional<Shard>> search) {
      Optional<Shard> ideal =
          candidateIds.isEmpty() ? Optional.empty() : search.apply(candidateIds::contains);
      if (ideal.isEmpty()) {
        return false;
      }
      search
          .apply(nodeId -> candidateIds.contains(nodeId) && findObstacle(shard, nodeId).isEmpty())
          .ifPresentOrElse(
              target -> startMove(shard, target),
              () ->
                  addTask(
                      shard,
                      State.WAITING,
                      "cannot restore the placement yet: %s",
                      describeObstacles(
                          shard,
                          Set.copyOf(ShardMove.listMissing(ideal.get(), shard.placement())))));
      return true;
    }

    /** One at a time, and shard 0 last: its new leader may not have observed for the delay yet. */
    private boolean moveLeader(Set<Integer> candidateIds) {
      List<Integer> shardIds =
          shards.stream()
              .filter(ShardStatus::isFullyReplicated)
              .map(shard -> shard.placement().id())
              .sorted(Comparator.reverseOrder())
              .toList();
      Optional<Shard> change = placement.findLeaderChange(shardIds, candidateIds::contains);
      change.ifPresent(
          target -> advanceMove(shards.get(target.id()), new ShardMove(target, delay), 0));
      return change.isPresent();
    }

    /** Waits for a busy node instead of choosing a worse one. */
    private boolean startMove(ShardStatus shard, Shard target) {
      if (sendingIds.contains(selectSender(shard, target))
          || ShardMove.listMissing(target, shard.placement()).stream()
              .anyMatch(receivingIds::contains)) {
        // Later shards must not count on the same room.
        placement.setShard(target);
        addTask(shard, State.WAITING, "waits for other moves to finish");
        return false;
      }
      advanceMove(shard, new ShardMove(target, delay), 0);
      return true;
    }

    private Optional<String> findObstacle(ShardStatus shard, int nodeId) {
      int shardId = shard.placement().id();
      Backoff backoff = backoffsByNodeId.get(nodeId);
      if (backoff != null && timeMillis < backoff.endMillis()) {
        return Optional.of("failed a recent move");
      }
      if (shard.replicas().containsKey(nodeId)) {
        return Optional.of("yet to delete its former replica");
      }
      return observer.getLoad().isShortOfCpu(nodeId, shardId)
          ? Optional.of("too little idle CPU")
          : placement.findSpaceShortage(nodeId, shardId);
    }

    private String describeObstacles(ShardStatus shard, Set<Integer> nodeIds) {
      return nodeIds.stream()
          .flatMap(
              nodeId ->
                  findObstacle(shard, nodeId)
                      .map(text -> formatNode(nodeId) + " has " + text)
                      .stream())
          .collect(joining(", "));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void addTask(ShardStatus shard, State state, String format, Object... arguments) {
      shardIdsByReason
          .computeIfAbsent(new Reason(state, format.formatted(arguments)), key -> new ArrayList<>())
          .add(shard.placement().id());
    }

    Plan toPlan() {
      List<HealingReport.Task> tasks = new ArrayList<>();
      shardIdsByReason.forEach(
          (reason, shardIds) ->
              tasks.add(new HealingReport.Task(reason.state(), reason.description(), shardIds)));
      return new Plan(
          List.copyOf(placements.values()), List.copyOf(vacatedIds), new HealingReport(tasks));
    }
  }
}
