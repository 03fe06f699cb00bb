package io.lodestar.server.catalog;

import org.jspecify.annotations.Nullable;

/** An error whose {@code type} Iceberg clients map to an exception class. */
final class CatalogException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String type;

  CatalogException(int status, String type, @Nullable String message) {
    super(message);
    this.status = status;
    this.type = type;
  }

  static CatalogException newBadRequest(@Nullable String message) {
    return new CatalogException(400, "BadRequestException", message);
  }

  static CatalogException newUnavailable(@Nullable String message) {
    return new CatalogException(503, "ServiceUnavailableException", message);
  }

  int getStatus() {
    return status;
  }

  String getType() {
    return type;
  }
}
