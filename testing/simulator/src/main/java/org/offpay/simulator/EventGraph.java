package org.offpay.simulator;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;
import org.offpay.simulator.concurrent.FixedRatePacer;
import org.offpay.simulator.concurrent.TaskWindow;
import org.offpay.simulator.partition.CrowdPartition;
import org.offpay.simulator.partition.NeighborConnections;
import org.offpay.simulator.partition.PeerConnection;
import org.offpay.simulator.phone.EncounterSide;
import org.offpay.simulator.phone.Phone;
import org.offpay.simulator.phone.PhoneContext;
import org.offpay.simulator.phone.Turn;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.schedule.Encounter;
import org.offpay.simulator.schedule.PhoneRange;
import org.offpay.simulator.schedule.Schedule;

/**
 * Runs a partition's events in parallel. An event waits only for the previous event of each of its
 * phones, so every phone sees simulated time in order, with no global clock. An encounter with
 * another partition's phone also waits for that side's messages, without holding a thread.
 */
final class EventGraph implements AutoCloseable {
  /** Enough independent events to fill the cores while others wait for the network. */
  private static final int MAX_OPEN_EVENT_COUNT = 100_000;

  private static final CompletableFuture<?> COMPLETED = CompletableFuture.allOf();

  private final ForkJoinPool workers =
      new ForkJoinPool(
          Runtime.getRuntime().availableProcessors(),
          ForkJoinPool.defaultForkJoinWorkerThreadFactory,
          null,
          true);
  private final TaskWindow window;
  private final PhoneContext context;
  private final CrowdPartition partition;
  private final PhoneRange range;
  private final List<Phone> phones;
  private final BankClientPool bank;
  private final NeighborConnections network;
  private final CompletableFuture<?>[] lastEvents;

  EventGraph(
      PhoneContext context,
      CrowdPartition partition,
      List<Phone> phones,
      BankClientPool bank,
      NeighborConnections network) {
    this.context = context;
    this.partition = partition;
    this.range = partition.getPhones(context.scenario().schedule());
    this.phones = phones;
    this.bank = bank;
    this.network = network;
    window = new TaskWindow(Math.min(MAX_OPEN_EVENT_COUNT, 8 * phones.size()));
    lastEvents = new CompletableFuture<?>[phones.size()];
    Arrays.fill(lastEvents, COMPLETED);
  }

  /** Adds the events of {@code slot}, each when {@code pacer} reaches its simulated second. */
  void addSlot(int slot, FixedRatePacer pacer) {
    int startSeconds = slot * Schedule.SLOT_SECONDS;
    pacer.waitUntilDue(startSeconds);
    for (int phone :
        range
            .streamPhones()
            .parallel()
            .filter(index -> context.scenario().isOnline(index, startSeconds))
            .toArray()) {
      appendEvent(
          phone,
          startSeconds,
          getLastEvent(phone)
              .thenRunAsync(() -> getPhone(phone).advanceClock(startSeconds), workers));
    }
    for (Encounter encounter : context.scenario().listEncounters(slot, range)) {
      pacer.waitUntilDue(encounter.timeSeconds());
      addEncounter(encounter);
    }
  }

  void awaitEvents() {
    window.awaitTasks();
  }

  @Override
  public void close() {
    workers.shutdownNow();
  }

  private void addEncounter(Encounter encounter) {
    int local =
        range.containsPhone(encounter.initiator()) ? encounter.initiator() : encounter.responder();
    int peer = encounter.getPeer(local);
    CompletableFuture<?> event;
    if (range.containsPhone(peer)) {
      event =
          getLastEvent(local)
              .runAfterBothAsync(getLastEvent(peer), () -> runLocalEncounter(encounter), workers);
      appendEvent(peer, encounter.timeSeconds(), event);
    } else {
      event =
          getLastEvent(local)
              .thenComposeAsync(
                  unused -> new RemoteEncounter(encounter, local).startExchange(), workers);
    }
    appendEvent(local, encounter.timeSeconds(), event);
  }

  /** Makes {@code event}, and then an upload if the phone is online, the phone's last event. */
  private void appendEvent(int phone, int timeSeconds, CompletableFuture<?> event) {
    CompletableFuture<?> last =
        context.scenario().isOnline(phone, timeSeconds)
            ? event.thenCompose(unused -> startUpload(getPhone(phone)))
            : event;
    lastEvents[phone - range.start()] = last;
    window.addTask(last);
  }

  private CompletableFuture<?> startUpload(Phone phone) {
    return phone.getPacketCount() == 0 && !phone.isDenyListDue()
        ? COMPLETED
        : CompletableFuture.runAsync(() -> callBank(phone), bank.getPool());
  }

  private void callBank(Phone phone) {
    phone.uploadPackets(bank.getPublicApi(phone.getIndex()));
    if (phone.isDenyListDue()) {
      phone.refreshDenyList(bank.getPublicApi(phone.getIndex()));
    }
  }

  private void runLocalEncounter(Encounter encounter) {
    List<EncounterSide> sides =
        List.of(
            new EncounterSide(getPhone(encounter.initiator()), encounter),
            new EncounterSide(getPhone(encounter.responder()), encounter));
    Turn turn = sides.get(0).startEncounter();
    for (int receiver = 1; turn != null; receiver = 1 - receiver) {
      turn = sides.get(receiver).answerTurn(turn);
    }
    sides.forEach(EncounterSide::finishEncounter);
  }

  private Phone getPhone(int phone) {
    return phones.get(phone - range.start());
  }

  private CompletableFuture<?> getLastEvent(int phone) {
    return lastEvents[phone - range.start()];
  }

  /** The local side of an encounter with a phone of another partition. */
  private final class RemoteEncounter {
    private final long channel;
    private final boolean isInitiator;
    private final EncounterSide side;
    private final PeerConnection connection;

    RemoteEncounter(Encounter encounter, int localPhone) {
      channel = encounter.id();
      isInitiator = localPhone == encounter.initiator();
      side = new EncounterSide(getPhone(localPhone), encounter);
      connection =
          network.getConnection(
              partition.findOwner(encounter.getPeer(localPhone), context.scenario().schedule()));
    }

    CompletableFuture<?> startExchange() {
      if (isInitiator) {
        context.metrics().incrementCounter(Counter.REMOTE_ENCOUNTERS);
      }
      return (isInitiator ? sendTurn(side.startEncounter()) : receiveTurn())
          .thenRun(side::finishEncounter);
    }

    private CompletableFuture<?> sendTurn(@Nullable Turn turn) {
      if (turn == null) {
        return COMPLETED;
      }
      connection.sendMessage(channel, turn.encode());
      return turn.isFinal() ? COMPLETED : receiveTurn();
    }

    private CompletableFuture<?> receiveTurn() {
      return connection
          .receiveMessage(channel)
          .thenComposeAsync(message -> sendTurn(side.answerTurn(Turn.decode(message))), workers);
    }
  }
}
