package io.lodestar.core.bytes;

import com.google.common.collect.Sets;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Measures what an object retains, independently of the garbage collector. */
public final class RetainedArrays {
  private RetainedArrays() {}

  /** Sums the byte arrays that {@code root} reaches through arrays and Lodestar's own classes. */
  public static long countBytes(Object root) throws IllegalAccessException {
    return countBytes(root, Sets.newIdentityHashSet());
  }

  private static long countBytes(@Nullable Object object, Set<Object> visited)
      throws IllegalAccessException {
    if (object == null || !visited.add(object)) {
      return 0;
    }
    long byteCount = object instanceof byte[] array ? array.length : 0;
    if (object instanceof Object[] elements) {
      for (Object element : elements) {
        byteCount += countBytes(element, visited);
      }
    } else if (object.getClass().getName().startsWith("io.lodestar.")) {
      for (Field field : object.getClass().getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          byteCount += countBytes(field.get(object), visited);
        }
      }
    }
    return byteCount;
  }
}
