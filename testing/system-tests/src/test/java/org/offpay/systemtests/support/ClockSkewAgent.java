package org.offpay.systemtests.support;

import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Clock;
import java.time.Duration;
import java.util.Date;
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
  private final long offsetMillis;

  private ClockSkewAgent(long offsetMillis) {
    this.offsetMillis = offsetMillis;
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
    return "-javaagent:" + jar + "=" + offset.toMillis();
  }

  public static void premain(String offsetMillis, Instrumentation instrumentation)
      throws UnmodifiableClassException {
    instrumentation.addTransformer(new ClockSkewAgent(Long.parseLong(offsetMillis)), true);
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

  private static String findLocation(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation().toString();
  }

  private final class OffsetInserter extends ClassVisitor {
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
            addOffset(offsetMillis);
          } else if (owner.equals("jdk/internal/misc/VM")
              && method.equals("getNanoTimeAdjustment")) {
            addOffset(offsetMillis * 1_000_000);
          }
        }

        private void addOffset(long offset) {
          super.visitLdcInsn(offset);
          super.visitInsn(Opcodes.LADD);
          hasChanged = true;
        }
      };
    }
  }
}
