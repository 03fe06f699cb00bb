package io.lodestar.cli.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/** Offers the checks of an import for some columns of a Parquet file that DuckDB reads itself. */
public final class ParquetColumns {
  private final Path file;
  private final Predicate<String> isSelected;
  private final ParquetFooter footer;

  /** The file's footer must be valid. */
  public ParquetColumns(Path file, Predicate<String> isSelected) throws IOException {
    this.file = file;
    this.isSelected = isSelected;
    footer = ParquetFooter.read(file);
    for (RowGroup group : footer.metadata().getRow_groups()) {
      group
          .getColumns()
          .removeIf(
              chunk ->
                  chunk.isSetMeta_data()
                      && !isSelected.test(chunk.getMeta_data().getPath_in_schema().getFirst()));
    }
  }

  /** Throws {@link IllegalArgumentException} for the first page that fails its checksum. */
  public void verifyPages() throws IOException {
    ParquetChecksums.verifyPages(file, footer);
  }

  /** Returns those whose dates and timestamps, if they have any, are in Spark's legacy calendar. */
  public List<String> listLegacyColumns() {
    return footer.listFields().stream()
        .filter(new LegacyCalendar(footer.metadata())::isUsedBy)
        .map(SchemaElement::getName)
        .filter(isSelected)
        .toList();
  }
}
