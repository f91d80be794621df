package org.offpay.simulator.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.commons.io.input.BOMInputStream;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;
import org.offpay.simulator.schedule.ContactLine.Kind;

/** Reads a contact file in UTF-8, plain or gzip, in either {@link ContactLine} format. */
final class ContactFile {
  private static final int MAX_TEXT_BYTES = 256 << 20;
  private static final int MAX_LINE_LENGTH = 1_000;
  private static final int SAMPLE_SECONDS = 20;
  private static final Pattern QUOTES = Pattern.compile("[\"']");

  private static final Pattern QUOTED_COMMA =
      Pattern.compile("\"\\d+,[\\d,.]+\",|,\"\\d+,[\\d,.]+\"");

  /** A spreadsheet error such as #N/A is not a comment. */
  private static final Pattern COMMENT = Pattern.compile("#(?!(n/a|[\\w/]+[!?])$)");

  /** In order of precedence: a comma beside another separator is a decimal comma. */
  private static final List<Pattern> SEPARATORS =
      Stream.of("\\h*[;|]\\h*", " *\\t *", "\\h*,\\h*", "\\h+").map(Pattern::compile).toList();

  private ContactFile() {}

  static List<ContactInterval> readIntervals(Path file) throws IOException {
    List<ContactLine> lines = parseLines(file, readText(file));
    if (lines.isEmpty()) {
      throw new IllegalArgumentException(
          file
              + " has no contacts: expected UTF-8 lines 't i j' or 'time CONN a b up|down', with times in seconds");
    }
    return ContactInterval.mergeIntervals(
        lines.get(0).kind() == Kind.SAMPLE
            ? lines.stream()
                .map(
                    line ->
                        line.toInterval(line.timeSeconds() - SAMPLE_SECONDS, line.timeSeconds()))
                .toList()
            : pairConnectionEvents(lines));
  }

  private static String readText(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a directory, expected a contact file");
    }
    try (InputStream raw = new BufferedInputStream(Files.newInputStream(file))) {
      raw.mark(Short.BYTES);
      boolean isGzip = (raw.read() | (raw.read() << Byte.SIZE)) == GZIPInputStream.GZIP_MAGIC;
      raw.reset();
      byte[] text =
          BOMInputStream.builder()
              .setInputStream(isGzip ? new GZIPInputStream(raw) : raw)
              .get()
              .readNBytes(MAX_TEXT_BYTES + 1);
      if (text.length > MAX_TEXT_BYTES) {
        throw new IllegalArgumentException(
            file + " has over " + (MAX_TEXT_BYTES >> 20) + " MiB of text");
      }
      return new String(text, UTF_8);
    } catch (ZipException | EOFException e) {
      throw new IOException(file + " is a damaged gzip file: " + e.getMessage(), e);
    }
  }

  private static List<ContactLine> parseLines(Path file, String text) {
    List<ContactLine> contacts = new ArrayList<>();
    Iterator<String> lines = text.lines().iterator();
    for (int lineNumber = 1; lines.hasNext(); lineNumber++) {
      String line = lines.next();
      try {
        Protocol.requireRange("line length", line.length(), 0, MAX_LINE_LENGTH);
        addContact(splitFields(line), contacts);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s line %s '%s': %s"
                .formatted(file, lineNumber, Validation.abbreviate(line), e.getMessage()),
            e);
      }
    }
    return contacts;
  }

  private static void addContact(List<String> fields, List<ContactLine> contacts) {
    if (fields.stream().allMatch(String::isEmpty) || COMMENT.matcher(fields.get(0)).lookingAt()) {
      return;
    }
    if (contacts.isEmpty() && isHeading(fields)) {
      requireTimeColumnFirst(fields);
      return;
    }
    ContactLine contact = ContactLine.parseFields(fields);
    if (!contacts.isEmpty()
        && (contact.kind() == Kind.SAMPLE) != (contacts.get(0).kind() == Kind.SAMPLE)) {
      throw new IllegalArgumentException("the file mixes CONN lines with lines of another format");
    }
    contacts.add(contact);
  }

  /** Tells a title or header from a first data line with an invalid time, which is an error. */
  private static boolean isHeading(List<String> fields) {
    return !ContactLine.isTime(fields.get(0))
        && fields.stream().limit(4).filter(field -> field.matches("\\d[\\d ,.]*")).count() < 2;
  }

  private static void requireTimeColumnFirst(List<String> header) {
    if (header.size() <= 5
        && Stream.of("t", "time", "timestamp").anyMatch(name -> header.indexOf(name) > 0)) {
      throw new IllegalArgumentException("the time must be the first column");
    }
  }

  private static List<String> splitFields(String line) {
    if (QUOTED_COMMA.matcher(line).find()) {
      throw new IllegalArgumentException(
          "a number in a comma-separated line must not contain a comma");
    }
    String text =
        QUOTES.matcher(line).replaceAll("").replace('\u00a0', ' ').strip().toLowerCase(Locale.ROOT);
    List<String> fields = List.of();
    for (Pattern separator : SEPARATORS) {
      fields = List.of(separator.split(text, -1));
      if (fields.size() >= 3) {
        break;
      }
    }
    return fields;
  }

  /** A connection that is still up at the end of the file ends there. */
  private static List<ContactInterval> pairConnectionEvents(List<ContactLine> lines) {
    lines.sort(Comparator.comparingDouble(ContactLine::timeSeconds));
    Map<List<String>, ContactLine> openConnections = new HashMap<>();
    List<ContactInterval> intervals = new ArrayList<>();
    for (ContactLine line : lines) {
      List<String> pair = List.of(line.first(), line.second());
      if (line.kind() == Kind.UP) {
        openConnections.putIfAbsent(pair, line);
      } else {
        ContactLine up = openConnections.remove(pair);
        intervals.add(line.toInterval((up == null ? line : up).timeSeconds(), line.timeSeconds()));
      }
    }
    double endSeconds = lines.get(lines.size() - 1).timeSeconds();
    openConnections
        .values()
        .forEach(up -> intervals.add(up.toInterval(up.timeSeconds(), endSeconds)));
    return intervals;
  }
}
