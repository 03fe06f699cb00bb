package io.lodestar.cli.upgrade;

import static io.lodestar.cli.upgrade.ProductClasses.removePackages;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Describes the binary formats by their encoders' bytecode, so that a new encoder needs no
 * registration: each method's writes in order, the constants of its class, and the enums whose
 * ordinals it writes.
 */
final class BinaryFormats {
  /** Classes that define a format, and have neither a write nor a version of their own. */
  private static final Set<String> FURTHER_CLASSES =
      Set.of("FrameType", "FrameDecoder", "ObjectNames", "FileLayout");

  private static final String VERSION_PATTERN = "(\\w+_)?FORMAT_VERSION|(STATE_)?VERSION|MAGIC";

  /** Limits and times are no part of a layout. */
  private static final String TUNING_PATTERN =
      "(MAX|MIN|INITIAL|DEFAULT|TARGET)_(?!\\w*VERSION).*|.*_(NANOS|MICROS|MILLIS|SECONDS)|serialVersionUID";

  private final NavigableSet<String> lines = new TreeSet<>();

  BinaryFormats(List<ClassModel> classes) {
    classes.forEach(this::addClass);
  }

  NavigableSet<String> getLines() {
    return lines;
  }

  private void addClass(ClassModel model) {
    String className = removePackages(model.thisClass().asInternalName());
    boolean definesFormat =
        FURTHER_CLASSES.contains(className)
            || model.fields().stream()
                .anyMatch(field -> field.fieldName().stringValue().matches(VERSION_PATTERN));
    boolean hasWrites = false;
    for (MethodModel method : model.methods()) {
      List<String> writes = listWrites(method, definesFormat);
      if (!writes.isEmpty()) {
        hasWrites = true;
        String methodName = method.methodName().stringValue().replaceAll("\\$\\d+$", "");
        lines.add("bytes %s.%s: %s".formatted(className, methodName, String.join(" ", writes)));
      }
    }
    if (definesFormat || hasWrites) {
      model.fields().forEach(field -> addConstant(className, field));
    }
    // The protocol's enums pass their ordinals through methods of their own.
    if (model.thisClass().asInternalName().matches(".*/core/(protocol|change|stream)/.*")) {
      addEnum(model.thisClass());
    }
  }

  private List<String> listWrites(MethodModel method, boolean includesBuffers) {
    List<String> writes = new ArrayList<>();
    Instruction previous = null;
    for (CodeElement element : ProductClasses.listInstructions(method)) {
      if (element instanceof InvokeInstruction call && isWrite(call, includesBuffers)) {
        writes.add(call.name().stringValue() + "(" + describeArgument(previous) + ")");
        if (previous instanceof InvokeInstruction source && source.name().equalsString("ordinal")) {
          addEnum(source.owner());
        }
      }
      if (element instanceof Instruction instruction) {
        previous = instruction;
      }
    }
    return writes;
  }

  /** Buffers also hold structures in memory, so they count only in a class with a format. */
  private static boolean isWrite(InvokeInstruction call, boolean includesBuffers) {
    String owner = removePackages(call.owner().asInternalName());
    return call.name().stringValue().matches("(write|put|set)(?!Length).*")
        && (owner.equals("ByteWriter")
            || (includesBuffers && owner.matches("ByteBuf|ByteBuffer|VarHandle|MemorySegment")));
  }

  /** Names the source of a write's last argument, which shows two values that swap places. */
  private static String describeArgument(Instruction instruction) {
    return switch (instruction) {
      case ConstantInstruction constant -> String.valueOf(constant.constantValue());
      case FieldInstruction field -> field.name().stringValue();
      case InvokeInstruction call -> call.name().stringValue();
      case null, default -> "";
    };
  }

  private void addConstant(String className, FieldModel field) {
    String name = field.fieldName().stringValue();
    if (!name.matches(TUNING_PATTERN)) {
      field
          .findAttribute(Attributes.constantValue())
          .map(attribute -> String.valueOf(attribute.constant().constantValue()))
          .ifPresent(
              value -> lines.add("constant %s.%s: %s".formatted(className, name, value).strip()));
    }
  }

  private void addEnum(ClassEntry entry) {
    Class<?> type = ProductClasses.loadClass(entry);
    if (type.isEnum()) {
      lines.add(
          "enum %s: %s"
              .formatted(removePackages(type.getName()), Arrays.toString(type.getEnumConstants())));
    }
  }
}
