package org.offpay.systemtests.support;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.ProtectionDomain;
import java.time.Clock;
import java.time.Duration;
import java.util.Date;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.ClassWriter;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;

/**
 * A Java agent that gives one JVM a wrong wall clock without root privileges. It adds an offset
 * after every read of the clock, in libraries and in the JDK's certificate validation too.
 */
public final class ClockSkewAgent implements ClassFileTransformer {
  /** A system property, because the JDK's classes cannot refer to this one. */
  private static final String OFFSET_PROPERTY = "offpay.test.clockOffsetMillis";

  private static final String OFFSET_FILE = "clock-offset";
  private static final long POLL_INTERVAL_MILLIS = 50;

  private ClockSkewAgent() {}

  /** Steps the clock of the JVM that was started with the agent in {@code directory}. */
  public static void setOffset(Path directory, Duration offset) throws IOException {
    Path temporaryFile =
        Files.writeString(
            directory.resolve(OFFSET_FILE + ".tmp"), Long.toString(offset.toMillis()));
    Files.move(temporaryFile, directory.resolve(OFFSET_FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Writes the agent's jar to {@code directory}, and returns the JVM option that loads it. */
  public static String createJavaOption(Path directory, Duration offset) throws IOException {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(
        Attributes.Name.CLASS_PATH,
        findLocation(ClockSkewAgent.class) + " " + findLocation(ClassReader.class));
    attributes.putValue("Premain-Class", ClockSkewAgent.class.getName());
    attributes.putValue("Can-Retransform-Classes", "true");
    Path jar = directory.resolve("clock-skew-agent.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    setOffset(directory, offset);
    return "-javaagent:" + jar + "=" + directory.resolve(OFFSET_FILE);
  }

  public static void premain(String offsetFile, Instrumentation instrumentation)
      throws UnmodifiableClassException {
    loadOffset(Path.of(offsetFile));
    Executors.newSingleThreadScheduledExecutor(
            task -> {
              Thread thread = new Thread(task, "clock-offset");
              thread.setDaemon(true);
              return thread;
            })
        .scheduleWithFixedDelay(
            () -> loadOffset(Path.of(offsetFile)), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    instrumentation.addTransformer(new ClockSkewAgent(), true);
    instrumentation.retransformClasses(Clock.class, Date.class);
  }

  @Override
  public byte[] transform(
      ClassLoader loader,
      String name,
      Class<?> redefinedClass,
      ProtectionDomain domain,
      byte[] bytecode) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    OffsetInserter inserter = new OffsetInserter(writer);
    new ClassReader(bytecode).accept(inserter, 0);
    return inserter.hasChanged ? writer.toByteArray() : null;
  }

  private static void loadOffset(Path file) {
    try {
      System.setProperty(OFFSET_PROPERTY, Files.readString(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String findLocation(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation().toString();
  }

  private static final class OffsetInserter extends ClassVisitor {
    private boolean hasChanged;

    OffsetInserter(ClassWriter writer) {
      super(Opcodes.ASM9, writer);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] exceptions) {
      return new MethodVisitor(
          api, super.visitMethod(access, name, descriptor, signature, exceptions)) {
        @Override
        public void visitMethodInsn(
            int opcode, String owner, String method, String type, boolean isInterface) {
          super.visitMethodInsn(opcode, owner, method, type, isInterface);
          if (owner.equals("java/lang/System") && method.equals("currentTimeMillis")) {
            addOffset(1);
          } else if (owner.equals("jdk/internal/misc/VM")
              && method.equals("getNanoTimeAdjustment")) {
            addOffset(1_000_000);
          }
        }

        private void addOffset(long unitsPerMillisecond) {
          super.visitLdcInsn(OFFSET_PROPERTY);
          super.visitMethodInsn(
              Opcodes.INVOKESTATIC,
              "java/lang/System",
              "getProperty",
              "(Ljava/lang/String;)Ljava/lang/String;",
              false);
          super.visitMethodInsn(
              Opcodes.INVOKESTATIC, "java/lang/Long", "parseLong", "(Ljava/lang/String;)J", false);
          super.visitLdcInsn(unitsPerMillisecond);
          super.visitInsn(Opcodes.LMUL);
          super.visitInsn(Opcodes.LADD);
          hasChanged = true;
        }
      };
    }
  }
}
