package org.offpay.admin;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;

/** Names one server process of a cluster, such as {@code node-0} or {@code gateway-1}. */
public record ServerId(Kind kind, int index) implements Comparable<ServerId> {
  private static final Pattern NAME =
      Pattern.compile("(node|gateway)-(\\d{1,5})", Pattern.CASE_INSENSITIVE);
  private static final Comparator<ServerId> ORDER =
      Comparator.comparing(ServerId::kind).thenComparingInt(ServerId::index);

  /** The role of a server. */
  public enum Kind {
    NODE,
    GATEWAY;

    /** Returns the {@code offpay} subcommand that runs a server of this kind. */
    public String getCommandName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static ServerId ofNode(int index) {
    return new ServerId(Kind.NODE, index);
  }

  public static ServerId ofGateway(int index) {
    return new ServerId(Kind.GATEWAY, index);
  }

  /** Parses the form that {@link #toString} returns. */
  public static ServerId parse(String name) {
    Matcher matcher = NAME.matcher(name.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("server name '" + name + "' must be node-N or gateway-N");
    }
    return new ServerId(
        Kind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
        Integer.parseInt(matcher.group(2)));
  }

  /** Returns the nodes of {@code topology}, then its gateways. */
  public static List<ServerId> listServers(Topology topology) {
    return Stream.concat(
            topology.nodes().stream().map(node -> ofNode(node.id())),
            topology.gateways().stream().map(gateway -> ofGateway(gateway.id())))
        .toList();
  }

  static boolean isServerName(String name) {
    return NAME.matcher(name).matches() && parse(name).toString().equals(name);
  }

  public boolean isNode() {
    return kind == Kind.NODE;
  }

  public Identity toIdentity(Topology topology) {
    return isNode() ? Identity.ofNode(index) : topology.getGateway(index).toIdentity();
  }

  public Address getMonitoringAddress(Topology topology) {
    return isNode()
        ? topology.getNode(index).getMonitoringAddress()
        : topology.getGateway(index).getMonitoringAddress();
  }

  @Override
  public int compareTo(ServerId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return kind.getCommandName() + "-" + index;
  }
}
