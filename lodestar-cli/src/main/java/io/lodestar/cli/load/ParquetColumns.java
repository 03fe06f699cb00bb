package io.lodestar.cli.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.parquet.format.RowGroup;

/** Offers the checks of an import for some columns of a Parquet file that DuckDB reads itself. */
public final class ParquetColumns {
  /**
   * A top-level column.
   *
   * @param legacyLeaves for each of its leaves, whether times would be in Spark's legacy calendar
   */
  public record SelectedColumn(String name, boolean hasWideDecimal, List<Boolean> legacyLeaves) {}

  private final Path file;
  private final Predicate<String> isSelected;
  private final ParquetFooter footer;

  /**
   * Selects columns by {@code isRead}, which also gets the names of those with a chunk that starts
   * at one of {@code chunkPositions}. The file's footer must be valid.
   */
  public ParquetColumns(
      Path file, BiPredicate<String, Set<String>> isRead, Set<Long> chunkPositions)
      throws IOException {
    this.file = file;
    footer = ParquetFooter.read(file);
    Set<String> locatedNames =
        footer.listChunks().stream()
            .filter(chunk -> chunkPositions.contains(ParquetFooter.getStartPosition(chunk)))
            .map(chunk -> chunk.getPath_in_schema().getFirst())
            .collect(Collectors.toSet());
    isSelected = name -> isRead.test(name, locatedNames);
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

  public List<SelectedColumn> listColumns() {
    var calendar = new LegacyCalendar(footer.metadata());
    return footer.listSubtrees().stream()
        .filter(elements -> isSelected.test(elements.getFirst().getName()))
        .map(
            elements ->
                new SelectedColumn(
                    elements.getFirst().getName(),
                    elements.stream().anyMatch(element -> WideDecimals.findType(element) != null),
                    elements.stream()
                        .filter(element -> element.getNum_children() == 0)
                        .map(calendar::isUsedBy)
                        .toList()))
        .toList();
  }
}
