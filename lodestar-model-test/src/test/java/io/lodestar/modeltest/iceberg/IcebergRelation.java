package io.lodestar.modeltest.iceberg;

import io.lodestar.modeltest.model.Relation;

/** A table or view of the Iceberg catalog, with its expected content. */
record IcebergRelation(String name, Relation expected, boolean isView) {}
