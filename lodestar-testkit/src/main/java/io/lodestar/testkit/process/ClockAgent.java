package io.lodestar.testkit.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.launcher.LocalNode;
import io.lodestar.server.node.ServerMain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.time.Instant;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that shifts one node's wall clock without privileges. It redirects Lodestar's calls
 * of {@link Instant#now()}, and polls the offset from a file in the node's directory. The monotonic
 * clock is not affected.
 */
public final class ClockAgent implements ClassFileTransformer {
  private static final String OFFSET_FILE = "clock-offset";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private static volatile Duration offset = Duration.ZERO;

  private ClockAgent() {}

  /** Writes the agent's jar into {@code directory}, and returns the JVM option that loads it. */
  public static String createJvmOption(Path directory) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", ClockAgent.class.getName());
    Path jar = Files.createDirectories(directory).resolve("clock-agent.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return "-javaagent:" + jar;
  }

  /** Sets the error of a node's wall clock, which also outlasts restarts. */
  public static void setClockOffset(LocalNode node, Duration newOffset) {
    Path file = node.getLogFile().resolveSibling(OFFSET_FILE);
    try {
      Files.move(
          Files.writeString(file.resolveSibling(OFFSET_FILE + ".tmp"), newOffset.toString()),
          file,
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void premain(@Nullable String arguments, Instrumentation instrumentation) {
    Path file =
        Path.of(System.getProperty(ServerMain.PHASE_FILE_PROPERTY)).resolveSibling(OFFSET_FILE);
    readOffset(file);
    Thread.ofPlatform()
        .name("clock-agent")
        .daemon()
        .start(
            () -> {
              while (true) {
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                readOffset(file);
              }
            });
    instrumentation.addTransformer(new ClockAgent());
  }

  /** Replaces {@link Instant#now()}. */
  public static Instant getShiftedTime() {
    return Instant.now().plus(offset);
  }

  @Override
  public byte @Nullable [] transform(
      ClassLoader loader,
      @Nullable String className,
      Class<?> redefinedClass,
      ProtectionDomain domain,
      byte[] bytes) {
    if (className == null
        || !className.startsWith("io/lodestar/")
        || !new String(bytes, ISO_8859_1).contains("()Ljava/time/Instant;")) {
      return null;
    }
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(bytes), ClassTransform.transformingMethodBodies(ClockAgent::redirectCall));
  }

  private static void readOffset(Path file) {
    try {
      if (Files.exists(file)) {
        offset = Duration.parse(Files.readString(file));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void redirectCall(CodeBuilder builder, CodeElement element) {
    if (element instanceof InvokeInstruction call
        && call.owner().asInternalName().equals("java/time/Instant")
        && call.name().equalsString("now")
        && call.typeSymbol().parameterCount() == 0) {
      builder.invokestatic(
          ClassDesc.of(ClockAgent.class.getName()), "getShiftedTime", call.typeSymbol());
    } else {
      builder.with(element);
    }
  }
}
