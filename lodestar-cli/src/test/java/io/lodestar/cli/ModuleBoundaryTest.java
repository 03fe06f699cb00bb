package io.lodestar.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ModuleBoundaryTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.lodestar");

  /** The code that the simulator runs from one seed. */
  private static final String[] DETERMINISTIC_PACKAGES = {
    "io.lodestar.raft..",
    "io.lodestar.server.bucket..",
    "io.lodestar.server.shard..",
    "io.lodestar.server.replication..",
    "io.lodestar.server.concurrent..",
    "io.lodestar.server.controller..",
    "io.lodestar.server.network..",
    "io.lodestar.server.stream..",
    "io.lodestar.server.tiering..",
    "io.lodestar.server.transaction..",
    "io.lodestar.client.internal.dispatch.."
  };

  /** The server's packages, lowest layer first. docs/reference/development.md names the layers. */
  private static final List<List<String>> SERVER_LAYERS =
      List.of(
          List.of(
              "concurrent",
              "config",
              "clock",
              "context",
              "http",
              "network",
              "placement",
              "quota",
              "relay"),
          List.of("replication"),
          List.of("bucket", "controller", "frontend", "shard"),
          List.of(
              "history",
              "tiering",
              "stream",
              "rebuild",
              "audit",
              "transaction",
              "expiry",
              "erasure"),
          List.of("api", "catalog", "monitoring"),
          List.of("node"));

  @Test
  void serverPackagesUseNoHigherLayer() {
    for (int i = 1; i < SERVER_LAYERS.size(); i++) {
      noClasses()
          .that()
          .resideInAnyPackage(getServerPackages(SERVER_LAYERS.subList(0, i)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(getServerPackages(SERVER_LAYERS.subList(i, i + 1)))
          .check(CLASSES);
    }
  }

  @Test
  void everyServerPackageHasALayer() {
    classes()
        .that()
        .resideInAPackage("io.lodestar.server..")
        .should()
        .resideInAnyPackage(getServerPackages(SERVER_LAYERS))
        .check(CLASSES);
  }

  @Test
  void serverPackagesFormNoCycle() {
    slices().matching("io.lodestar.server.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  private static String[] getServerPackages(List<List<String>> layers) {
    return layers.stream()
        .flatMap(List::stream)
        .map(name -> "io.lodestar.server." + name + "..")
        .toArray(String[]::new);
  }

  @Test
  void modulesDependOnlyDownwards() {
    var modules = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String name :
        List.of(
            "core",
            "parquet",
            "client",
            "raft",
            "storage",
            "history",
            "server",
            "launcher",
            "testkit",
            "bench",
            "check",
            "kafka",
            "cli")) {
      modules = modules.layer(name).definedBy("io.lodestar." + name + "..");
    }
    modules
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("parquet")
        .mayOnlyAccessLayers("core")
        .whereLayer("client")
        .mayOnlyAccessLayers("core", "parquet")
        .whereLayer("raft")
        .mayOnlyAccessLayers("core")
        .whereLayer("storage")
        .mayOnlyAccessLayers("core")
        .whereLayer("history")
        .mayOnlyAccessLayers("core", "parquet", "storage")
        .whereLayer("server")
        .mayOnlyAccessLayers("core", "parquet", "client", "raft", "storage", "history")
        .whereLayer("launcher")
        .mayOnlyBeAccessedByLayers("testkit", "bench", "check", "cli")
        .whereLayer("testkit")
        .mayOnlyBeAccessedByLayers("check")
        .whereLayer("check")
        .mayOnlyAccessLayers("core", "client", "launcher", "testkit")
        .whereLayer("bench")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("kafka")
        .mayOnlyAccessLayers("core", "client")
        .whereLayer("kafka")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(CLASSES);
  }

  /** They compile with the product's classes, but are packaged in other jars. */
  @Test
  void productUsesNoTestDoubles() {
    String testDoubleNames = ".*\\.Memory(Disk|Inode|FileIO)(\\$.*)?";
    noClasses()
        .that()
        .resideOutsideOfPackage("io.lodestar.testkit..")
        .and()
        .haveNameNotMatching(testDoubleNames)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(testDoubleNames)
        .check(CLASSES);
  }

  @Test
  void productClassesHaveDistinctNames() {
    assertThat(CLASSES)
        .filteredOn(type -> type.isTopLevelClass() && !type.getName().endsWith("package-info"))
        .filteredOn(type -> !type.getName().matches("io\\.lodestar\\.(bench|check|testkit)\\..*"))
        .map(JavaClass::getSimpleName)
        .doesNotHaveDuplicates();
  }

  @Test
  void promiseCheckSharesNoCheckingLogic() {
    noClasses()
        .that()
        .resideInAPackage("io.lodestar.check..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.lodestar.testkit.simulation..", "io.lodestar.bench..")
        .check(CLASSES);
  }

  @Test
  void raftDoesNoIo() {
    noClasses()
        .that()
        .resideInAPackage("io.lodestar.raft..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.nio.file..",
            "java.nio.channels..",
            "java.net..",
            "java.util.concurrent",
            "io.lodestar.core.runtime..")
        .check(CLASSES);
  }

  @Test
  void protocolLogicUsesOnlyInjectedClocksThreadsAndRandomSources() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(UUID.class, "randomUUID")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(ThreadLocalRandom.class, Executors.class)
        .orShould()
        .callConstructor(Thread.class, Runnable.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "io.lodestar.core.net..")
        .check(CLASSES);
  }
}
