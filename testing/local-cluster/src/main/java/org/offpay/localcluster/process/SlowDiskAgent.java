package org.offpay.localcluster.process;

import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * A Java agent that delays each {@code FileChannel.force} of one JVM without root privileges. The
 * delay in milliseconds is the length of a control file, which the JDK's class can read without any
 * class of this agent. RocksDB's native syncs, which no commit waits for, are not delayed.
 */
public final class SlowDiskAgent implements ClassFileTransformer {
  private static final String CHANNEL_CLASS = "sun/nio/ch/FileChannelImpl";

  private final String controlFile;

  private SlowDiskAgent(String controlFile) {
    this.controlFile = controlFile;
  }

  /** Returns the JVM option that loads the agent into a server of the distribution. */
  public static String createJavaOption(Path controlFile) throws IOException {
    return "-javaagent:" + Distribution.findLibrary("offpay-local-cluster") + "=" + controlFile;
  }

  public static void setSyncDelay(Path controlFile, Duration delay) throws IOException {
    Files.write(controlFile, new byte[Math.toIntExact(delay.toMillis())]);
  }

  public static void premain(String controlFile, Instrumentation instrumentation)
      throws ClassNotFoundException, UnmodifiableClassException {
    Class<?> channelClass = Class.forName(CHANNEL_CLASS.replace('/', '.'));
    SlowDiskAgent agent = new SlowDiskAgent(controlFile);
    instrumentation.addTransformer(agent, true);
    instrumentation.retransformClasses(channelClass);
    instrumentation.removeTransformer(agent);
  }

  @Override
  public byte @Nullable [] transform(
      ClassLoader loader,
      String name,
      Class<?> redefinedClass,
      ProtectionDomain domain,
      byte[] bytecode) {
    if (!CHANNEL_CLASS.equals(name)) {
      return null;
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    new ClassReader(bytecode).accept(new DelayInserter(writer), 0);
    return writer.toByteArray();
  }

  /** Starts {@code force} with {@code Thread.sleep(new File(controlFile).length())}. */
  private final class DelayInserter extends ClassVisitor {
    DelayInserter(ClassWriter writer) {
      super(Opcodes.ASM9, writer);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] exceptions) {
      MethodVisitor method = super.visitMethod(access, name, descriptor, signature, exceptions);
      if (!name.equals("force")) {
        return method;
      }
      return new MethodVisitor(api, method) {
        @Override
        public void visitCode() {
          super.visitCode();
          visitTypeInsn(Opcodes.NEW, "java/io/File");
          visitInsn(Opcodes.DUP);
          visitLdcInsn(controlFile);
          visitMethodInsn(
              Opcodes.INVOKESPECIAL, "java/io/File", "<init>", "(Ljava/lang/String;)V", false);
          visitMethodInsn(Opcodes.INVOKEVIRTUAL, "java/io/File", "length", "()J", false);
          visitMethodInsn(Opcodes.INVOKESTATIC, "java/lang/Thread", "sleep", "(J)V", false);
        }
      };
    }
  }
}
