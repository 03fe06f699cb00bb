package io.lodestar.cli.upgrade;

import static io.lodestar.cli.upgrade.ProductClasses.removePackages;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import io.lodestar.core.rpc.RpcMethod;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction.LoadConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Describes every remote call, and every type that a call or a stored document has in JSON. */
final class JsonFormats {
  private final ObjectMapper mapper = new ObjectMapper();
  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final NavigableSet<String> lines = new TreeSet<>();
  private final NavigableSet<String> writeOnlyFields = new TreeSet<>();

  JsonFormats(List<ClassModel> classes) throws IllegalAccessException {
    for (ClassModel model : classes) {
      addCalls(model);
      addDecodedTypes(model);
    }
  }

  NavigableSet<String> getLines() {
    return lines;
  }

  /** Returns the fields that are encoded, and that strict decoding would refuse. */
  NavigableSet<String> getWriteOnlyFields() {
    return writeOnlyFields;
  }

  private void addCalls(ClassModel model) throws IllegalAccessException {
    for (Field field : ProductClasses.loadClass(model.thisClass()).getDeclaredFields()) {
      if (field.getType() == RpcMethod.class && Modifier.isStatic(field.getModifiers())) {
        field.setAccessible(true);
        var method = (RpcMethod<?, ?>) field.get(null);
        lines.add(
            "call %s: %s -> %s"
                .formatted(
                    method.name(),
                    addType(mapper.constructType(method.requestType())),
                    addType(mapper.constructType(method.responseType()))));
      }
    }
  }

  /** Adds the class literals of a class that decodes JSON or declares calls. */
  private void addDecodedTypes(ClassModel model) {
    List<CodeElement> instructions =
        model.methods().stream()
            .flatMap(method -> ProductClasses.listInstructions(method).stream())
            .toList();
    if (instructions.stream().noneMatch(JsonFormats::usesJson)) {
      return;
    }
    for (CodeElement instruction : instructions) {
      if (instruction instanceof LoadConstantInstruction load
          && load.constantEntry() instanceof ClassEntry entry) {
        JavaType type = mapper.constructType(ProductClasses.loadClass(entry));
        if (type.isRecordType()
            || type.getRawClass().isSealed()
            || mapper.getSerializationConfig().introspect(type).findJsonValueAccessor() != null) {
          var _ = addType(type);
        }
      }
    }
  }

  private static boolean usesJson(CodeElement instruction) {
    return instruction instanceof InvokeInstruction call
        && (call.owner().asInternalName() + "." + call.name().stringValue())
            .matches(".*/(rpc/(Json\\.decode|RpcMethod\\.of)|TableStore\\.readDocument).*");
  }

  /** Returns the name of {@code type}, after describing it and the types that it contains. */
  private String addType(JavaType type) {
    if (type.isArrayType()) {
      return addType(type.getContentType()) + "[]";
    }
    type.getBindings().getTypeParameters().forEach(this::addType);
    Class<?> rawType = type.getRawClass();
    String name = removePackages(rawType.getName());
    if (rawType.getName().startsWith("io.lodestar.") && visitedTypes.add(rawType)) {
      lines.add("json " + name + ": " + describeType(type, name));
    }
    return removePackages(type.toCanonical());
  }

  private String describeType(JavaType type, String name) {
    Class<?> rawType = type.getRawClass();
    if (rawType.isEnum()) {
      return Arrays.toString(rawType.getEnumConstants());
    }
    List<String> parts = new ArrayList<>();
    if (rawType.isSealed()) {
      for (Class<?> subtype : rawType.getPermittedSubclasses()) {
        parts.add(addType(mapper.constructType(subtype)));
      }
    }
    JsonSubTypes subtypes = rawType.getAnnotation(JsonSubTypes.class);
    if (subtypes != null) {
      Arrays.stream(subtypes.value()).map(JsonSubTypes.Type::name).forEach(parts::add);
    }
    BeanDescription encoding = mapper.getSerializationConfig().introspect(type);
    if (encoding.findJsonValueAccessor() != null) {
      return "value " + addType(encoding.findJsonValueAccessor().getType());
    }
    if (encoding.findExpectedFormat().getShape() == JsonFormat.Shape.ARRAY) {
      parts.add("as an array");
    }
    Set<String> decodedNames = new HashSet<>();
    for (var field : mapper.getDeserializationConfig().introspect(type).findProperties()) {
      if (field.couldDeserialize()) {
        decodedNames.add(field.getName());
      }
    }
    for (BeanPropertyDefinition field : encoding.findProperties()) {
      JsonInclude.Include inclusion = field.findInclusion().getValueInclusion();
      parts.add(
          field.getName()
              + (inclusion == JsonInclude.Include.USE_DEFAULTS ? " " : "? ")
              + addType(field.getPrimaryType()));
      if (!rawType.isInterface() && !decodedNames.contains(field.getName())) {
        writeOnlyFields.add(name + "." + field.getName());
      }
    }
    return String.join(", ", parts);
  }
}
