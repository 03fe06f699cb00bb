package io.lodestar.cli;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;

/** The exit codes, and the exceptions that lead to each. */
public final class ExitCodes {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int INVALID_INPUT = 2;

  private ExitCodes() {}

  /** Returns the exit code of a command that failed with {@code failure}. */
  public static int of(Throwable failure) {
    boolean invalidInput =
        switch (failure) {
          case LodestarException e ->
              e.getCode() == ErrorCode.INVALID_ARGUMENT || e.getCode() == ErrorCode.NOT_FOUND;
          case RpcException e ->
              e.getError() == RpcError.INVALID_ARGUMENT || e.getError() == RpcError.NOT_FOUND;
          default ->
              failure instanceof IllegalArgumentException || failure instanceof NoSuchFileException;
        };
    return invalidInput ? INVALID_INPUT : FAILURE;
  }

  /** Returns false for a bug, which is the only failure that prints a stack trace. */
  static boolean isExpected(Throwable failure) {
    return failure instanceof IllegalArgumentException
        || failure instanceof CommandException
        || failure instanceof LodestarException
        || failure instanceof RpcException
        || failure instanceof MalformedDataException
        || failure instanceof IOException
        || failure instanceof UncheckedIOException;
  }
}
