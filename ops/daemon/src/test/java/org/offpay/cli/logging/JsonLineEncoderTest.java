package org.offpay.cli.logging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class JsonLineEncoderTest {
  @Test
  void encode_secretAndMultilineArguments_givesOneRedactedJsonLine() throws IOException {
    Object[] arguments = {new byte[] {11, 22}, "a\"\nb"};
    LoggingEvent event =
        new LoggingEvent(
            "",
            new LoggerContext().getLogger("test"),
            Level.WARN,
            "key {} name {}",
            new IOException("disk full"),
            arguments);

    String line = new String(new JsonLineEncoder().encode(event), UTF_8);

    assertThat(line).hasLineCount(1).endsWith("\n");
    JsonNode json = new JsonMapper().readTree(line);
    assertThat(json.get("message").asText()).isEqualTo("key [redacted] name a\"\nb");
    assertThat(json.get("level").asText()).isEqualTo("WARN");
    assertThat(json.get("exception").asText()).contains("disk full");
  }
}
