package org.offpay.simulator.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.offpay.cluster.config.Address;
import org.offpay.protocol.Protocol;
import org.offpay.simulator.schedule.Encounter;
import org.offpay.simulator.schedule.PhoneRange;
import org.offpay.simulator.schedule.Schedule;

/**
 * One of the processes of a run.
 *
 * @param addresses the listening address of each partition; empty if this is the only one
 */
public record CrowdPartition(int index, int count, List<Address> addresses) {
  public static final CrowdPartition WHOLE_RUN = new CrowdPartition(0, 1, List.of());

  private static final Pattern ENTRY = Pattern.compile("#.*|[^\\s\\h,;\"#\\uFEFF]+");

  public CrowdPartition {
    Protocol.requireRange("partition index", index, 0, count - 1L);
  }

  /** {@code peerFile} lists {@code count} {@code host:port} entries in partition order. */
  public static CrowdPartition load(int index, int count, Path peerFile) throws IOException {
    List<Address> addresses = readAddresses(peerFile);
    if (addresses.size() != count || Set.copyOf(addresses).size() != count) {
      throw new IllegalArgumentException(
          "%s must list %s different addresses, but has %s, of which %s are different"
              .formatted(peerFile, count, addresses.size(), Set.copyOf(addresses).size()));
    }
    return new CrowdPartition(index, count, addresses);
  }

  public PhoneRange getPhones(Schedule schedule) {
    Protocol.requireRange("partition count", count, 1, schedule.getPhoneCount());
    return PhoneRange.ofPart(index, count, schedule.getPhoneCount());
  }

  public int findOwner(int phone, Schedule schedule) {
    return PhoneRange.findPart(phone, count, schedule.getPhoneCount());
  }

  /**
   * Returns the partitions that this one shares an encounter or an edge of the barrier tree with.
   */
  public Set<Integer> findNeighbors(Schedule schedule) {
    Set<Integer> neighbors = new TreeSet<>(listChildren());
    findParent().ifPresent(neighbors::add);
    for (int slot = 0; slot < schedule.getSlotCount() && neighbors.size() < count - 1; slot++) {
      for (Encounter encounter : schedule.listEncounters(slot, getPhones(schedule))) {
        neighbors.add(findOwner(encounter.initiator(), schedule));
        neighbors.add(findOwner(encounter.responder(), schedule));
      }
      neighbors.remove(index);
    }
    return neighbors;
  }

  Optional<Integer> findParent() {
    return index == 0 ? Optional.empty() : Optional.of((index - 1) / 2);
  }

  List<Integer> listChildren() {
    return Stream.of(2 * index + 1, 2 * index + 2).filter(child -> child < count).toList();
  }

  String describePeer(int peerIndex) {
    return "partition " + peerIndex + " at " + addresses.get(peerIndex);
  }

  private static List<Address> readAddresses(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), UTF_8);
    try {
      return ENTRY
          .matcher(text)
          .results()
          .map(MatchResult::group)
          .filter(entry -> !entry.startsWith("#"))
          .map(Address::parse)
          .toList();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }
}
