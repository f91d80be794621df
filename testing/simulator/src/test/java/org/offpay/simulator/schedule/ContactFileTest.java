package org.offpay.simulator.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ContactFileTest {
  private static final List<ContactInterval> EXPECTED =
      List.of(new ContactInterval("1", "2", 80, 120), new ContactInterval("2", "3", 180, 200));

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "100 1 2\n120 2 1\n200 2 3\n",
        "\uFEFF100\t1\t2\r\n120\t1\t2\r\n\r\n200\t3\t2",
        "Contacts of day 1\n\nt,i,j\n100,1,2\n,,\n120,1,2\n200,2,3\n",
        "\"T\";\"I\";\"J\"\n\"100,0\";\"1\";\"2\"\n120;01;2.0\n2e2;2;3\n",
        "# comment\n  200   2  3 MP PC\n120 1 2 PC MP\n100 1 2 PC MP\n100 1 2 PC MP\n",
        "80 CONN 1 2 up\n120.000 CONN 2 1 down\n180 CONN 2 3 up\n200 CONN 2 3 down\n",
        "time,event,a,b,state\n180,conn,2,3,UP\n80,Conn,1,2,Up\n120,conn,1,2,DOWN\n200,conn,3,2,up\n"
      })
  void readIntervals_asPeopleSaveThem_givesTheSameIntervals(String text) throws IOException {
    Path compressed = directory.resolve("compressed.txt");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      output.write(text.getBytes(UTF_8));
    }

    assertThat(readText(text)).isEqualTo(EXPECTED);
    assertThat(ContactFile.readIntervals(compressed)).isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "100 1 2/120 1|line 2",
        "100 1 2/1x0 1 2|non-negative number",
        "-100 1 2/120 1 2|non-negative number",
        "100 1 1|two different ids",
        "100,1,|two different ids",
        "32,520;1;2|ambiguous",
        "i,j,t/1,2,100|first column",
        "80 CONN 1 2 open|fifth field",
        "80 CONN 1 2 up/100 1 2|mixes",
        "80 LINK 1 2 up|must be CONN",
        "#VALUE!,1,2|non-negative number",
        "\"32,520\",1,2|contain a comma",
        "t i j|has no contacts"
      })
  void readIntervals_invalidFile_namesTheCause(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readText(lines.replace('/', '\n')))
        .hasMessageContainingAll("contacts.txt", expectedMessage);
  }

  @Test
  void readIntervals_truncatedGzip_namesTheCause() throws IOException {
    Path file = Files.write(directory.resolve("contacts.gz"), new byte[] {0x1f, (byte) 0x8b, 8});

    assertThatThrownBy(() -> ContactFile.readIntervals(file)).hasMessageContaining("damaged gzip");
  }

  @Property(tries = 50, seed = "1")
  void readIntervals_sameContactsInBothFormats_givesEqualIntervals(@ForAll Random random)
      throws IOException {
    List<String> samples = new ArrayList<>();
    List<String> events = new ArrayList<>();
    for (int start = 0; start < 5_000; start += 200) {
      String pair = random.nextInt(4) + " " + random.nextInt(4, 8);
      int end = start + 20 * random.nextInt(1, 9);
      events.addAll(List.of(start + " CONN " + pair + " up", end + " CONN " + pair + " down"));
      for (int time = end; time > start; time -= 20) {
        samples.add(time + " " + pair);
      }
    }
    Collections.shuffle(samples, random);
    Collections.shuffle(events, random);
    Path file = Files.createTempFile("contacts", ".txt");
    try {
      List<ContactInterval> expected = ContactFile.readIntervals(Files.write(file, events));
      assertThat(ContactFile.readIntervals(Files.write(file, samples)))
          .hasSize(25)
          .isEqualTo(expected);
    } finally {
      Files.delete(file);
    }
  }

  private List<ContactInterval> readText(String text) throws IOException {
    return ContactFile.readIntervals(Files.writeString(directory.resolve("contacts.txt"), text));
  }
}
