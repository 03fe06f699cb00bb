package io.lodestar.server.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import org.jspecify.annotations.Nullable;

/**
 * The caller of a named reader's commit. It is part of the replicated command, because two first
 * commits can race for the ownership.
 *
 * @param isNode holds for every caller of a cluster without TLS
 */
record Committer(String name, boolean isNode, boolean isAdmin) {
  static final String NO_OWNER = "";

  /** Stands for the unknown callers of the commits that release 0.2.0 logged. */
  static final Committer LEGACY = new Committer(NO_OWNER, true, true);

  static Committer of(Caller caller, String tableName) {
    return new Committer(
        caller.name(), caller.isNode(), caller.hasPermission(Permission.ADMIN, tableName));
  }

  /**
   * Returns the caller named {@code otherName} if that is not null. Only a node may act for one.
   */
  Committer actFor(@Nullable String otherName) {
    if (otherName == null) {
      return this;
    }
    if (!isNode) {
      throw new RpcException(
          RpcError.PERMISSION_DENIED,
          "caller '%s' is not a node, and may not act for '%s'".formatted(name, otherName));
    }
    checkName(otherName);
    return new Committer(otherName, /* isNode= */ false, /* isAdmin= */ false);
  }

  static void checkName(String ownerName) {
    checkArgument(
        !ownerName.isEmpty() && ownerName.length() <= Limits.MAX_NAME_LENGTH,
        "the owner's name has %s characters; expected 1..%s",
        ownerName.length(),
        Limits.MAX_NAME_LENGTH);
  }

  static Committer read(ByteReader input) {
    return new Committer(input.readString(), input.readBoolean(), input.readBoolean());
  }

  void write(ByteWriter output) {
    output.writeString(name);
    output.writeBoolean(isNode);
    output.writeBoolean(isAdmin);
  }

  /** Returns the owner of a reader that this caller creates. */
  String getOwnerName() {
    return isNode ? NO_OWNER : name;
  }

  /**
   * Throws {@link RpcError#PERMISSION_DENIED} unless this caller may commit to an existing reader.
   * One without an owner does not go to its next committer, which could be any caller.
   */
  void checkAccess(String readerName, String owner) {
    boolean hasOwner = !owner.equals(NO_OWNER);
    if (!isNode && !(hasOwner ? name.equals(owner) : isAdmin || name.equals(readerName))) {
      throw new RpcException(
          RpcError.PERMISSION_DENIED,
          String.format(
              "caller '%s' may not use reader '%s', which %s; choose another name, or have an"
                  + " administrator run 'lodestar readers TABLE --set-owner %s=%s'",
              name,
              readerName,
              hasOwner ? "belongs to '" + owner + "'" : "has no owner",
              readerName,
              name));
    }
  }
}
