package org.offpay.cli.wallet;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.offpay.api.ApiJson;
import org.offpay.cli.common.TextTable;

/** Prints a result of any length page by page, as one table or as one JSON value. */
final class PagePrinter {
  static final int PAGE_SIZE = 1000;

  private final PrintWriter output;
  private final boolean isJson;
  private final JsonGenerator generator;

  /** Writes what surrounds the items in JSON. */
  interface JsonWriter {
    void writeTo(JsonGenerator generator) throws IOException;
  }

  PagePrinter(PrintWriter output, boolean isJson) throws IOException {
    this.output = output;
    this.isJson = isJson;
    this.generator = new ObjectMapper().createGenerator(output).useDefaultPrettyPrinter();
  }

  void printJson(JsonWriter writer) throws IOException {
    if (isJson) {
      writer.writeTo(generator);
    }
  }

  /** Prints either {@code items}, or the same page in the new rows of {@code table}. */
  void printPage(List<?> items, TextTable table) throws IOException {
    String text = table.drainRows();
    if (isJson) {
      for (Object item : items) {
        generator.writeTree(ApiJson.toTree(item));
      }
    } else {
      output.print(text);
    }
    generator.flush();
  }

  void finishOutput() throws IOException {
    printJson(json -> json.writeRaw(System.lineSeparator()));
    generator.flush();
  }
}
