package io.lodestar.cli;

import static com.tngtech.archunit.core.domain.JavaModifier.PROTECTED;
import static com.tngtech.archunit.core.domain.JavaModifier.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaType;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientApiTest {
  private static final Set<String> API_PACKAGES =
      Set.of("io.lodestar.client", "io.lodestar.client.stream", "io.lodestar.client.history");

  /** The types of other modules that the API takes or returns, which makes them part of it. */
  private static final Set<String> SHARED_TYPES =
      Set.of(
          "io.lodestar.core.admin.ClusterStatus",
          "io.lodestar.core.admin.DroppedTable",
          "io.lodestar.core.admin.ErasureStatus",
          "io.lodestar.core.admin.IncompleteRestore",
          "io.lodestar.core.admin.LossPlan",
          "io.lodestar.core.admin.RestorableTable",
          "io.lodestar.core.bytes.ByteWriter",
          "io.lodestar.core.change.ChangeBatch",
          "io.lodestar.core.change.ChangeType",
          "io.lodestar.core.history.VersionRange",
          "io.lodestar.core.metadata.TableInfo",
          "io.lodestar.core.net.TransportConfig",
          "io.lodestar.core.protocol.Priority",
          "io.lodestar.core.protocol.WriteStatus",
          "io.lodestar.core.row.ColumnPredicate",
          "io.lodestar.core.row.Comparison$Operator",
          "io.lodestar.core.row.Condition",
          "io.lodestar.core.row.RowBuilder",
          "io.lodestar.core.row.RowReader",
          "io.lodestar.core.runtime.Address",
          "io.lodestar.core.runtime.Environment",
          "io.lodestar.core.runtime.EventLoop",
          "io.lodestar.core.schema.Column",
          "io.lodestar.core.schema.DataType",
          "io.lodestar.core.schema.Schema",
          "io.lodestar.core.schema.SchemaChange",
          "io.lodestar.core.stream.ChangeCursor",
          "io.lodestar.core.trace.RequestTrace",
          "io.lodestar.parquet.ScanMemory");

  private static final List<JavaClass> PUBLIC_CLASSES =
      new ClassFileImporter()
              .withImportOption(new ImportOption.DoNotIncludeTests())
              .importPackages("io.lodestar.client")
              .stream()
              .filter(ClientApiTest::isPublicClass)
              .filter(type -> !type.getName().startsWith("io.lodestar.client.internal."))
              .toList();

  @Test
  void everyOtherPackageIsInternal() {
    assertThat(PUBLIC_CLASSES).map(JavaClass::getPackageName).hasSameElementsAs(API_PACKAGES);
  }

  @Test
  void signaturesExposeNoInternalType() {
    assertThat(
            PUBLIC_CLASSES.stream()
                .flatMap(ClientApiTest::listSignatureTypes)
                .flatMap(type -> type.getAllInvolvedRawTypes().stream())
                .filter(type -> !type.isPrimitive() && !type.getName().startsWith("java."))
                .filter(type -> !PUBLIC_CLASSES.contains(type))
                .map(JavaClass::getName)
                .distinct())
        .containsExactlyInAnyOrderElementsOf(SHARED_TYPES);
  }

  private static Stream<JavaType> listSignatureTypes(JavaClass type) {
    return Stream.of(
            type.getSuperclass().stream(),
            type.getInterfaces().stream(),
            type.getTypeParameters().stream(),
            type.getFields().stream()
                .filter(ClientApiTest::isAccessible)
                .map(field -> field.getType()),
            type.getCodeUnits().stream()
                .filter(ClientApiTest::isAccessible)
                .flatMap(ClientApiTest::listMethodTypes))
        .flatMap(types -> types);
  }

  private static Stream<JavaType> listMethodTypes(JavaCodeUnit method) {
    return Stream.of(
            List.of(method.getReturnType()), method.getParameterTypes(), method.getExceptionTypes())
        .flatMap(List::stream);
  }

  private static boolean isPublicClass(JavaClass type) {
    return isAccessible(type)
        && type.getEnclosingClass().map(ClientApiTest::isPublicClass).orElse(true);
  }

  private static boolean isAccessible(HasModifiers element) {
    return element.getModifiers().contains(PUBLIC) || element.getModifiers().contains(PROTECTED);
  }
}
