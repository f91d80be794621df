package org.offpay.admin.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.CsvText;

class CsvTableTest {
  private static final Column REFERENCE = Column.required("external_reference");
  private static final Column NAME = Column.optional("display_name", "name");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "external_reference,display_name\n007,Zoë\nb,\n",
        "\ufeffExternal Reference;Name\r\n007;Zoë\r\nb;",
        "sep=;\nCustomers, May\n\n;;\n\"name\";\"external_reference\";\n\"Zoë\";\"007\";\n;;\n;b;\n",
        "\tEXTERNAL-REFERENCE \tname\r\t007\u00a0\t Zoë\r\tb\r",
        "external_reference, name\n007, \"Zoë\"\nexternal_reference, name\nb,\n",
        "external_reference,name\n007,Zoë\n\ufeffExternal_Reference,Name\nb,",
        "external_reference,name\n007,Zoe\u0308\nb,"
      })
  void readRows_spreadsheetVariant_givesSameRows(String content) throws IOException {
    assertThat(readRows(content.getBytes(UTF_8))).containsExactly("007=Zoë", "b=");
  }

  @Test
  void readRows_oneColumnWithTrailingSemicolons_usesThatSeparator() throws IOException {
    assertThat(readRows("external_reference;\nc-1;\nc-2;\n;\n".getBytes(UTF_8)))
        .containsExactly("c-1=", "c-2=");
  }

  @Test
  void readRows_otherCharset_isDecodedOnlyWithByteOrderMark() throws IOException {
    String content = "external_reference\nZoë\n";
    assertThat(readRows(content.getBytes(StandardCharsets.UTF_16))).containsExactly("Zoë=");
    assertThatThrownBy(() -> readRows(content.getBytes(StandardCharsets.ISO_8859_1)))
        .hasMessageContainingAll("line 2", "UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "b,Smith, J|more cells",
        "1.23457E+15,x|rounded",
        "Exported in May|may be a note",
        "#REF!,x|formula error",
        "b  ,x|--padded-references",
        ",x|external_reference must be",
        "b,\"x\"y|quote",
        "b,\"x|quote"
      })
  void readRows_damagedRow_namesLineAndCause(String row, String cause) {
    byte[] content = ("external_reference,name\na,A\n" + row + "\nc,C\n").getBytes(UTF_8);
    assertThatThrownBy(() -> readRows(content))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("line 3", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a,A|header row",
        "''|header row",
        "external_reference,name,Display Name|second header"
      })
  void open_unusableHeader_namesCause(String header, String cause) {
    assertThatThrownBy(() -> readRows(header.getBytes(UTF_8))).hasMessageContaining(cause);
  }

  @Test
  void processTable_manyBatches_keepsOrder(@TempDir Path directory) throws IOException {
    List<String> references = IntStream.range(0, 50_000).mapToObj(index -> "r" + index).toList();
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"), "external_reference\n" + String.join("\n", references));
    List<String> results = new ArrayList<>();

    BatchPipeline.processTable(
        CsvTable.open(file, List.of(REFERENCE)),
        rows -> rows.stream().map(row -> row.getIdentifier(REFERENCE)).toList(),
        results::addAll);

    assertThat(results).isEqualTo(references);
  }

  @Property(seed = "1", tries = 200)
  void readRows_quotedCell_roundTrips(
      @ForAll @Chars({'a', ',', ';', '|', '"', 'é'}) String name,
      @ForAll @IntRange(max = 3) int separatorIndex)
      throws IOException {
    char separator = ",;\t|".charAt(separatorIndex);
    String content =
        "external_reference" + separator + "name\nr" + separator + CsvText.quoteText(name);
    assertThat(readRows(content.getBytes(UTF_8))).containsExactly("r=" + name);
  }

  private static List<String> readRows(byte[] content) throws IOException {
    Path file = Files.write(Files.createTempFile("offpay-table", ".csv"), content);
    try {
      List<String> rows = new ArrayList<>();
      CsvTable table = CsvTable.open(file, List.of(REFERENCE, NAME));
      table.readRows(row -> rows.add(row.getIdentifier(REFERENCE) + "=" + row.getCell(NAME)));
      return rows;
    } finally {
      Files.delete(file);
    }
  }
}
