package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowGroupWriterTest {
  private static final Schema SCHEMA = Schema.parse("id BIGINT, quantity BIGINT", "id");

  @Test
  void smallBucketsShareRowGroupAfterBucketWithEncodedPages() throws IOException {
    var writer = new ChangelogWriter(SCHEMA, OutputStream.nullOutputStream());
    writer.append(new ChangeEncoder(SCHEMA).encodeChanges(List.of(createBatch(0))));
    for (int bucket = 1; bucket < 100; bucket++) {
      writer.append(createBatch(bucket));
    }
    FileSummary summary = writer.finish();
    assertThat(summary.rowCount()).isEqualTo(100);
    assertThat(summary.rowGroupOffsets()).hasSize(2);
  }

  private static ChangeBatch createBatch(int bucket) {
    var row = new RowBuilder(SCHEMA);
    row.setLong(0, bucket);
    ByteWriter change = new ByteWriter();
    ChangeWriter.writeChange(
        change, SCHEMA, ChangeReader.NO_OFFSET, row.toKey(), null, row.toValue());
    return new ChangeBatch(bucket, 0, 0, 1, change.getArray(), 0, change.getLength());
  }
}
