package io.lodestar.core.rpc;

/** The request or response of a method that has no fields. */
public record Empty() {
  public static final Empty INSTANCE = new Empty();
}
