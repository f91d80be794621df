package org.offpay.cluster.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigCodecTest {
  private static final Topology TOPOLOGY =
      new Topology(
          1,
          List.of(new Topology.Node(7, Address.parse("localhost:7000"), "east", 7001)),
          List.of(
              new Topology.Gateway(
                  0, Address.parse("[::1]:8443"), Address.parse("127.0.0.1:8444"), 8001)),
          List.of(new Topology.Shard(0, List.of(7), 7, Topology.ShardState.ACTIVE)),
          List.of("0aF1"));

  record Settings(String name, @Nullable String comment) {}

  @Test
  void write_existingFile_isReplacedAndOwnerOnly(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("topology.json"), "old");
    ConfigCodec.write(file, TOPOLOGY);
    assertThat(ConfigCodec.read(file, Topology.class)).isEqualTo(TOPOLOGY);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(directory.toFile().list()).containsExactly("topology.json");
  }

  @Test
  void decode_nullableFieldAbsent_isNull() {
    byte[] json = "{\"format_version\":1,\"name\":\"a\"}".getBytes(UTF_8);
    assertThat(ConfigCodec.decode(json, Settings.class, "file")).isEqualTo(new Settings("a", null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "zone"                 | "zones"                | nodes[0].zone: a value is required
      "east"                 | "east", "rack" : 1     | nodes[0].rack: unknown field
      "east"                 | null                   | nodes[0].zone: a value is required
      "east"                 | "east", "zone" : "b"   | line 7: Duplicate field 'zone'
      localhost:7000         | localhost              | nodes[0].address: address must be host:port
      7001                   | 70001                  | nodes[0]: monitoring_port must be between
      7001                   | 7001.5                 | nodes[0].monitoring_port:
      "format_version" : 1   | "format_version" : 2   | format_version is 2
      "preferred_leader" : 7 | "preferred_leader" : 8 | shards[0]: preferred_leader 8
      [ 7 ]                  | [ 7, 8 ]               | shards[0].replicas [7, 8]
      [ 7 ]                  | [ 7, null ]            | shards[0].replicas[1]: a value is required
      "active"               | "joining"              | founding_shard_count must be
      0aF1                   | serial                 | revoked_certificates must hold
      """)
  void decode_invalidValue_namesFileAndField(String original, String replacement, String expected) {
    byte[] json =
        new String(ConfigCodec.encode(TOPOLOGY), UTF_8)
            .replace(original, replacement)
            .getBytes(UTF_8);
    assertThatThrownBy(() -> ConfigCodec.decode(json, Topology.class, "topology.json"))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("topology.json: " + expected);
  }

  @Property(seed = "1")
  void decode_oneByteChanged_isValidOrNamesFile(@ForAll int offset, @ForAll byte value) {
    byte[] json = ConfigCodec.encode(TOPOLOGY);
    json[Math.floorMod(offset, json.length)] = value;
    Topology decoded;
    try {
      decoded = ConfigCodec.decode(json, Topology.class, "topology.json");
    } catch (ConfigException e) {
      assertThat(e).hasMessageStartingWith("topology.json: ");
      return;
    }
    assertThat(ConfigCodec.decode(ConfigCodec.encode(decoded), Topology.class, "copy"))
        .isEqualTo(decoded);
  }
}
