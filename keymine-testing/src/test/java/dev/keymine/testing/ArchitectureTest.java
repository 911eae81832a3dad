package dev.keymine.testing;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The dependency rules of docs/architecture.md. A module is a package below {@code dev.keymine}.
 */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.keymine");

  @Test
  void modulesHaveNoCycles() {
    slices().matching("dev.keymine.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.keymine.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  /** These share the loop for short ranges that {@code Segment.copyBytes} avoids. */
  @Test
  void noClassUsesTheShortLoopsOfMemorySegment() {
    assertThat(
            CLASSES.stream()
                .flatMap(type -> type.getMethodCallsFromSelf().stream())
                .filter(call -> call.getTargetOwner().isEquivalentTo(MemorySegment.class))
                .filter(call ->
                    Set.of("copyFrom", "fill", "mismatch").contains(call.getName())
                        || (call.getName().equals("copy")
                            && call.getTarget().getParameterTypes().size() == 5)))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "common, ''",
    "lattice, common",
    "kernel, common lattice",
    "storage, common lattice",
    "rpc, common",
    "raft, common rpc",
    "report, common lattice",
    "api, common lattice storage",
    "engine, common lattice kernel storage rpc report api",
    "client, common lattice storage rpc report api",
  })
  void moduleUsesOnlyItsAllowedModules(String module, String allowedModules) {
    List<String> usedModules =
        CLASSES.stream()
            .filter(type -> getModule(type).equals(module))
            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
            .map(dependency -> dependency.getTargetClass().getBaseComponentType())
            .filter(type -> type.getName().startsWith("dev.keymine."))
            .map(ArchitectureTest::getModule)
            .distinct()
            .toList();

    assertThat(usedModules)
        .contains(module)
        .isSubsetOf(Arrays.asList((module + " " + allowedModules).split(" ")));
  }

  @Test
  void kernelHasNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAPackage("dev.keymine.kernel..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.io..", "java.net..", "java.nio.channels..", "java.nio.file..")
        .check(CLASSES);
  }

  @Test
  void onlyOnePackageUsesRatis() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.keymine.raft.ratis")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
        .check(CLASSES);
  }

  @Test
  void onlyTheClusterCommandsUseTheServer() {
    noClasses()
        .that()
        .resideInAPackage("dev.keymine.cli..")
        .and()
        .resideOutsideOfPackage("dev.keymine.cli.cluster..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("dev.keymine.server..", "dev.keymine.raft..")
        .check(CLASSES);
  }

  private static String getModule(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[2];
  }
}
