package io.lodestar.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of one bucket key. Pass {@code nextKey} to get the next page; it is null on the last.
 */
public record RowPage(List<StoredRow> rows, @Nullable Row nextKey) {}
