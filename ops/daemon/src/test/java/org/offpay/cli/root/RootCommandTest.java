package org.offpay.cli.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class RootCommandTest {
  @Test
  void execute_outputCannotBeWritten_exitsWith1() {
    PrintWriter closedOutput = new PrintWriter(new StringWriter());
    closedOutput.close();
    StringWriter errors = new StringWriter();
    CommandLine parser =
        new RootCommand() {}.createParser()
            .setOut(closedOutput)
            .setErr(new PrintWriter(errors, true));

    assertThat(parser.execute("--version")).isEqualTo(1);
    assertThat(errors.toString()).contains("cannot write to standard output");
  }
}
