package io.lodestar.spark;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.spark.SparkReadOptions;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.connector.catalog.SupportsMetadataColumns;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.metric.CustomMetric;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** A changelog whose streams are {@link ChangelogMicroBatches}. */
record ChangelogStreamTable(SparkTable changelog, Configuration hadoopConfiguration)
    implements SupportsRead, SupportsMetadataColumns {
  @Override
  public String name() {
    return changelog.name();
  }

  @Override
  @SuppressWarnings("deprecation") // Spark derives columns() from it.
  public StructType schema() {
    return changelog.schema();
  }

  @Override
  public MetadataColumn[] metadataColumns() {
    return changelog.metadataColumns();
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.MICRO_BATCH_READ);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    Scan scan = changelog.newScanBuilder(options).build();
    return () ->
        new Scan() {
          @Override
          public StructType readSchema() {
            return scan.readSchema();
          }

          @Override
          public CustomMetric[] supportedCustomMetrics() {
            return scan.supportedCustomMetrics();
          }

          @Override
          public MicroBatchStream toMicroBatchStream(String checkpointLocation) {
            // Iceberg's stream writes its first file there, so the check comes first.
            var checkpoint =
                StreamCheckpoint.open(
                    checkpointLocation, hadoopConfiguration, changelog.table(), options);
            return new ChangelogMicroBatches(
                changelog.table(),
                checkpoint,
                scan.toMicroBatchStream(checkpointLocation),
                () -> createSynchronousScan(options).toMicroBatchStream(checkpointLocation));
          }
        };
  }

  private Scan createSynchronousScan(CaseInsensitiveStringMap options) {
    Map<String, String> copy = new HashMap<>(options);
    copy.put(SparkReadOptions.ASYNC_MICRO_BATCH_PLANNING_ENABLED, "false");
    return changelog.newScanBuilder(new CaseInsensitiveStringMap(copy)).build();
  }
}
