package org.offpay.cluster.config;

import java.nio.file.Path;

/** The names of the files in a cluster directory and in each process's directory. */
public final class FileNames {
  public static final String CLUSTER_CONFIG = "cluster.json";
  public static final String OPERATOR_DIRECTORY = "operator";
  public static final String OFFLINE_DIRECTORY = "offline";
  public static final String NODE_CONFIG = "node.json";
  public static final String GATEWAY_CONFIG = "gateway.json";

  /** A server's default data directory, inside its own directory. */
  public static final String DATA_DIRECTORY = "data";

  /** In a node's data directory and in a continuous backup: copies of undecided packets. */
  public static final String PACKET_COPY_DIRECTORY = "packet-copies";

  /** In a restored node's data directory: the path of the base that holds the old archive. */
  public static final String ARCHIVE_SOURCE = "archive-source";

  /** PKCS#8 private key and its certificate in one file, so that one rename replaces both. */
  public static final String TLS_IDENTITY = "tls-identity.pem";

  /** Every certificate authority that the process trusts. */
  public static final String TLS_AUTHORITIES = "tls-ca.pem";

  /** In a cluster directory, holds the bearer tokens of the monitoring ports. */
  public static final String MONITORING_TOKEN_DIRECTORY = "monitoring-tokens";

  /** The digests of the tokens that a server's monitoring port accepts. */
  public static final String MONITORING_ACCESS = "monitoring-access.json";

  private FileNames() {}

  public static Path getNodeDirectory(Path clusterDirectory, int nodeId) {
    return clusterDirectory.resolve("node-" + nodeId);
  }

  public static Path getGatewayDirectory(Path clusterDirectory, int gatewayId) {
    return clusterDirectory.resolve("gateway-" + gatewayId);
  }

  /** Returns the file in which {@code init} writes version 0 of a cluster document. */
  public static Path getInitialDocumentFile(Path directory, String documentName) {
    return directory.resolve(documentName + ".json");
  }

  /** Returns the file in which a process keeps the latest version of a cluster document. */
  public static Path getDocumentCacheFile(Path directory, String documentName) {
    return directory.resolve(documentName + ".cache.json");
  }
}
