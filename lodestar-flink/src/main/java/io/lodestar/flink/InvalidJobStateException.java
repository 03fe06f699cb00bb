package io.lodestar.flink;

import org.apache.flink.runtime.throwable.ThrowableAnnotation;
import org.apache.flink.runtime.throwable.ThrowableType;
import org.jspecify.annotations.Nullable;

/** A job's state does not continue in its table. A restart cannot help, so Flink makes none. */
@ThrowableAnnotation(ThrowableType.NonRecoverableError)
public final class InvalidJobStateException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  public InvalidJobStateException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
