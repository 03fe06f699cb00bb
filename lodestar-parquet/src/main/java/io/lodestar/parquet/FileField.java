package io.lodestar.parquet;

import io.lodestar.core.schema.DataType;

/** A column of a file. {@code id} is its Parquet and Iceberg field id. */
public record FileField(int id, String name, DataType type, boolean required) {}
