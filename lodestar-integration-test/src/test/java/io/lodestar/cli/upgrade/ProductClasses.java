package io.lodestar.cli.upgrade;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.util.ArrayList;
import java.util.List;

/** The compiled classes whose formats belong to the cluster version. */
final class ProductClasses {
  private static final String NAME_PATTERN =
      "io\\.lodestar\\.(core|raft|storage|history|parquet|server|client\\.internal)\\..*";

  private ProductClasses() {}

  static List<ClassModel> parseClasses() throws IOException {
    List<ClassModel> models = new ArrayList<>();
    for (var info : ClassPath.from(ProductClasses.class.getClassLoader()).getAllClasses()) {
      if (info.getName().matches(NAME_PATTERN)
          && !info.url().toString().matches(".*(/test-classes/|-tests\\.jar!).*")) {
        models.add(ClassFile.of().parse(info.asByteSource().read()));
      }
    }
    return models;
  }

  static List<CodeElement> listInstructions(MethodModel method) {
    return method.code().map(code -> code.elementList()).orElse(List.of());
  }

  static Class<?> loadClass(ClassEntry entry) {
    try {
      String name = entry.asInternalName().replace('/', '.');
      return Class.forName(name, /* initialize= */ false, ProductClasses.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Removes the packages, so that moving a class changes no description. */
  static String removePackages(String names) {
    return names.replaceAll("\\b([a-z][a-z0-9]*[./])+", "");
  }
}
