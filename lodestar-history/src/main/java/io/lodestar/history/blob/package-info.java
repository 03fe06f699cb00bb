/** The blob store: a local directory, an S3 service or memory, behind Iceberg's {@code FileIO}. */
package io.lodestar.history.blob;
