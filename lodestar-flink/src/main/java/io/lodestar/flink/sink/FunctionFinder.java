package io.lodestar.flink.sink;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import org.apache.flink.table.functions.FunctionKind;
import org.apache.flink.table.functions.LookupFunction;
import org.apache.flink.table.functions.UserDefinedFunction;

/**
 * Finds the user-defined functions of an operator. Flink ships them in the serialized operator, so
 * serialization reaches them in every kind of operator, such as in the condition of a join.
 */
final class FunctionFinder extends ObjectOutputStream {
  private boolean hasFound;

  private FunctionFinder() throws IOException {
    super(OutputStream.nullOutputStream());
    enableReplaceObject(true);
  }

  /** Ignores aggregate functions, and the lookup of a lookup join, which has its own rules. */
  static boolean hasNondeterministicFunction(Object operator) {
    if (!(operator instanceof Serializable)) {
      return false;
    }
    try (var finder = new FunctionFinder()) {
      finder.writeObject(operator);
      return finder.hasFound;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  protected Object replaceObject(Object object) {
    hasFound |=
        object instanceof UserDefinedFunction function
            && !function.isDeterministic()
            && (function.getKind() == FunctionKind.SCALAR
                || function.getKind() == FunctionKind.TABLE)
            && !(function instanceof LookupFunction);
    return object;
  }
}
