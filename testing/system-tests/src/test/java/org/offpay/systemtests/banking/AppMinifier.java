package org.offpay.systemtests.banking;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.android.tools.r8.CompilationFailedException;
import com.android.tools.r8.D8;
import com.android.tools.r8.D8Command;
import com.android.tools.r8.JdkClassFileProvider;
import com.android.tools.r8.OutputMode;
import com.android.tools.r8.R8;
import com.android.tools.r8.R8Command;
import com.android.tools.r8.origin.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Builds an app as Android's release build does, but to class files that this JVM can run. R8 reads
 * the keep rules from the libraries' jars.
 */
final class AppMinifier {
  private static final int MIN_API_LEVEL = 26;
  private static final Pattern PHONE_LIBRARY =
      Pattern.compile(
          "(offpay-(protocol|api|client|wallet|relay|sdk)|jackson-(core|databind|annotations|module-parameter-names)"
              + "|bcprov-jdk18on|okhttp-jvm|okio-jvm|kotlin-stdlib|annotations|jspecify)-\\d.*");

  private AppMinifier() {}

  /** Returns the jar that holds the whole app. */
  static Path buildApp(Class<?> mainClass, Path directory)
      throws IOException, CompilationFailedException {
    Path javaHome = Path.of(System.getProperty("java.home"));
    Path desugared = directory.resolve("desugared.jar");
    Path minified = directory.resolve("minified.jar");
    List<Path> libraries = listLibraries();
    Map<Boolean, List<Path>> byOwnership =
        libraries.stream()
            .collect(
                Collectors.partitioningBy(
                    jar -> jar.getFileName().toString().startsWith("offpay")));
    // R8 does not desugar when it writes class files, so D8 first turns records into plain classes.
    D8.run(
        D8Command.builder()
            .addLibraryResourceProvider(JdkClassFileProvider.fromJdkHome(javaHome))
            .addClasspathFiles(byOwnership.get(false))
            .addProgramFiles(byOwnership.get(true))
            .addProgramFiles(
                Path.of("target/test-classes", mainClass.getName().replace('.', '/') + ".class"))
            .setMinApiLevel(MIN_API_LEVEL)
            .setOutput(desugared, OutputMode.ClassFile)
            .build());
    List<String> rules =
        new ArrayList<>(
            List.of("-keep class " + mainClass.getName() + " { public static void main(...); }"));
    // From Android's default rules.
    rules.add("-keepclassmembers enum * { public static **[] values(); }");
    // OkHttp ships its rules only in its Android variant.
    rules.add("-dontwarn okhttp3.internal.platform.**,org.codehaus.mojo.animal_sniffer.*");
    for (Path library : libraries) {
      rules.addAll(readKeepRules(library));
    }
    R8.run(
        R8Command.builder()
            .addLibraryResourceProvider(JdkClassFileProvider.fromJdkHome(javaHome))
            .addProgramFiles(desugared)
            .addProgramFiles(byOwnership.get(false))
            .addProguardConfiguration(rules, Origin.unknown())
            .setOutput(minified, OutputMode.ClassFile, /* includeDataResources= */ false)
            .build());
    return minified;
  }

  private static List<Path> listLibraries() throws IOException {
    try (Stream<Path> jars = Files.list(Path.of(System.getProperty("offpay.home"), "lib"))) {
      return jars.filter(jar -> PHONE_LIBRARY.matcher(jar.getFileName().toString()).matches())
          .toList();
    }
  }

  private static List<String> readKeepRules(Path library) throws IOException {
    List<String> rules = new ArrayList<>();
    try (ZipFile jar = new ZipFile(library.toFile())) {
      for (ZipEntry entry : Collections.list(jar.entries())) {
        if (entry.getName().startsWith("META-INF/proguard/")) {
          rules.add(new String(jar.getInputStream(entry).readAllBytes(), UTF_8));
        }
      }
    }
    return rules;
  }
}
