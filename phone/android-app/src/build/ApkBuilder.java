import static java.util.Objects.requireNonNull;

import com.android.apksig.ApkSigner;
import com.android.apksig.ApkVerifier;
import com.android.tools.r8.JdkClassFileProvider;
import com.android.tools.r8.OutputMode;
import com.android.tools.r8.R8;
import com.android.tools.r8.R8Command;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Turns the module's classes and linked resources into a signed {@code target/offpay.apk}. */
final class ApkBuilder {
  private static final int MIN_API_LEVEL = 26;
  private static final String TEST_PASSWORD = "offpay";
  private static final Path TARGET = Path.of("target");

  private ApkBuilder() {}

  /** {@code arguments} holds the path of Android's class library. */
  public static void main(String[] arguments) throws Exception {
    Path dexArchive = TARGET.resolve("dex.zip");
    Path unsigned = TARGET.resolve("unsigned.apk");
    compileDex(Path.of(arguments[0]), dexArchive);
    Files.copy(TARGET.resolve("resources.apk"), unsigned, StandardCopyOption.REPLACE_EXISTING);
    try (FileSystem dex = FileSystems.newFileSystem(dexArchive);
        FileSystem apk = FileSystems.newFileSystem(unsigned);
        DirectoryStream<Path> files = Files.newDirectoryStream(dex.getPath("/"), "*.dex")) {
      for (Path file : files) {
        Files.copy(file, apk.getPath(file.toString()));
      }
    }
    signApk(unsigned.toFile(), TARGET.resolve("offpay.apk").toFile());
  }

  /** R8 reads the keep rules of a jar by itself, but not those of an AAR. */
  private static void compileDex(Path androidJar, Path output) throws Exception {
    R8Command.Builder command =
        R8Command.builder()
            .addLibraryFiles(androidJar)
            // That jar lacks java.*. ApiLevelCheck finds what the JDK has and Android does not.
            .addLibraryResourceProvider(JdkClassFileProvider.fromSystemJdk())
            .addProgramFiles(TARGET.resolve("tools/okhttp/classes.jar"))
            .addProguardConfigurationFiles(
                Path.of("src/build/app.pro"),
                TARGET.resolve("aapt2.pro"),
                TARGET.resolve("tools/okhttp/proguard.txt"))
            .setMinApiLevel(MIN_API_LEVEL)
            .setOutput(output, OutputMode.DexIndexed, /* includeDataResources= */ false);
    try (Stream<Path> files = Files.walk(TARGET.resolve("classes"))) {
      command.addProgramFiles(files.filter(file -> file.toString().endsWith(".class")).toList());
    }
    for (String library :
        Files.readString(TARGET.resolve("libraries.txt")).split(File.pathSeparator)) {
      command.addProgramFiles(Path.of(library));
    }
    R8.run(command.build());
  }

  @SuppressWarnings(
      "deprecation") // The replacement of this SignerConfig.Builder is for key services.
  private static void signApk(File unsigned, File signed) throws Exception {
    String keystoreName = System.getProperty("keystore");
    Path keystoreFile = keystoreName.isEmpty() ? createTestKeystore() : Path.of(keystoreName);
    char[] password =
        keystoreName.isEmpty()
            ? TEST_PASSWORD.toCharArray()
            : requireNonNull(
                    System.getenv("OFFPAY_KEYSTORE_PASSWORD"),
                    "android.keystore requires the variable OFFPAY_KEYSTORE_PASSWORD")
                .toCharArray();
    KeyStore keystore = KeyStore.getInstance(keystoreFile.toFile(), password);
    if (keystore.size() != 1) {
      throw new IllegalArgumentException(
          keystoreFile + " has " + keystore.size() + " entries, expected 1");
    }
    String alias = keystore.aliases().nextElement();
    ApkSigner.SignerConfig signer =
        new ApkSigner.SignerConfig.Builder(
                alias,
                (PrivateKey) keystore.getKey(alias, password),
                List.of((X509Certificate) keystore.getCertificate(alias)))
            .build();
    new ApkSigner.Builder(List.of(signer))
        .setInputApk(unsigned)
        .setOutputApk(signed)
        .setV1SigningEnabled(false)
        .build()
        .sign();
    if (!new ApkVerifier.Builder(signed).build().verify().isVerified()) {
      throw new IllegalStateException("the signature of " + signed + " is invalid");
    }
    System.out.printf("%s: %d kB, signed with %s%n", signed, signed.length() / 1000, keystoreFile);
  }

  /** It outlives the build, because Android updates an app only under the same key. */
  private static Path createTestKeystore() throws IOException, InterruptedException {
    Path file = Path.of(System.getProperty("user.home"), ".android", "offpay-test.p12");
    if (Files.exists(file)) {
      return file;
    }
    Files.createDirectories(file.getParent());
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-validity", "10000", "-alias", "test"));
    command.addAll(List.of("-dname", "CN=offpay test", "-storepass", TEST_PASSWORD));
    command.addAll(List.of("-keystore", file.toString()));
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException("keytool exited with " + exitCode + " for " + file);
    }
    return file;
  }
}
