package org.offpay.cluster.config;

import java.nio.file.Path;
import java.util.function.Function;

/** The name of a cluster document and the encoding of its content. */
public record DocumentType<T>(
    String name, Function<byte[], T> decoder, Function<T, byte[]> encoder) {
  public static final DocumentType<Topology> TOPOLOGY =
      ofJson(Topology.DOCUMENT_NAME, Topology.class);

  /** The root-signed key ring as a node holds it, to pass it on unread. */
  public static final DocumentType<byte[]> OPAQUE_KEY_RING =
      new DocumentType<>("key-ring", content -> content, content -> content);

  /** The policy as a node holds it, for gateways that start while shard 0 is down. */
  public static final DocumentType<byte[]> OPAQUE_POLICY =
      new DocumentType<>("policy", content -> content, content -> content);

  /** Returns the type of a document that {@link ConfigCodec} encodes. */
  public static <T> DocumentType<T> ofJson(String name, Class<T> contentType) {
    return new DocumentType<>(
        name,
        content -> ConfigCodec.decode(content, contentType, "document " + name),
        ConfigCodec::encode);
  }

  /** Reads version 0, which {@code init} wrote to a process's {@code directory}. */
  public T readInitialValue(Path directory) {
    Path file = FileNames.getInitialDocumentFile(directory, name);
    return decodeFileContent(file, ConfigCodec.readBytes(file));
  }

  public T decodeFileContent(Path file, byte[] content) {
    try {
      return decoder.apply(content);
    } catch (ConfigException | IllegalArgumentException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    }
  }
}
