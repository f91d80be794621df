package org.offpay.bench.group;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.HdrHistogram.Histogram;
import org.offpay.bench.check.Delay;
import org.offpay.bench.check.ServerLayout;
import org.offpay.bench.history.SnapshotRead;
import org.offpay.bench.report.Report;
import org.offpay.bench.report.TrafficStatistics;

/**
 * What the merge needs from one generator, stored beside its report as compressed CBOR.
 *
 * @param exclusiveDepositTotal the deposits into wallets that no other generator uses
 */
public record PartialResult(
    GeneratorId generator,
    long maxClockErrorMicros,
    Report report,
    TrafficStatistics statistics,
    long exclusiveDepositTotal,
    List<SnapshotRead> snapshots,
    PayeeHistory payees,
    Findings findings) {
  /** The report's violations, divided by whether a fault can excuse them. Times are Unix times. */
  public record Findings(
      List<String> violations, List<Delay> delays, ServerLayout layout, long loadStartMicros) {}

  private static final int FORMAT_VERSION = 3;
  private static final ObjectMapper MAPPER =
      CBORMapper.builder()
          .visibility(PropertyAccessor.GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .addModule(
              new SimpleModule()
                  .addSerializer(Histogram.class, new HistogramSerializer())
                  .addDeserializer(Histogram.class, new HistogramDeserializer()))
          .build();

  static PartialResult readBeside(Path reportFile) throws IOException {
    Path file = getFile(reportFile);
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      int version = input.read();
      if (version != FORMAT_VERSION) {
        throw new IOException(
            file + " has format version " + version + ", expected " + FORMAT_VERSION);
      }
      return MAPPER.readValue(input, PartialResult.class);
    }
  }

  public void writeBeside(Path reportFile) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(getFile(reportFile)))) {
      output.write(FORMAT_VERSION);
      MAPPER.writeValue(output, this);
    }
  }

  private static Path getFile(Path reportFile) {
    return Path.of(reportFile + ".part");
  }

  private static final class HistogramSerializer extends JsonSerializer<Histogram> {
    @Override
    public void serialize(Histogram histogram, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      output.writeBinary(buffer.array(), 0, histogram.encodeIntoByteBuffer(buffer));
    }
  }

  private static final class HistogramDeserializer extends JsonDeserializer<Histogram> {
    @Override
    public Histogram deserialize(JsonParser input, DeserializationContext context)
        throws IOException {
      return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(input.getBinaryValue()), 0);
    }
  }
}
