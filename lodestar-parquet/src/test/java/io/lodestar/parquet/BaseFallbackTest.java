package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BaseFallbackTest {
  private final BaseFallback fallback = new BaseFallback();

  @Test
  void excludesBaseThatIsMissingAtTwoEndpoints() {
    assertThat(recordMissingBase("http://first/history/bases/a.parquet?signature=1/2")).isFalse();
    assertThat(recordMissingBase("http://second/history/bases/a.parquet?signature=3/4")).isTrue();
    assertThat(fallback.getUnreadableBases()).isEqualTo(Map.of(0, 10L));
  }

  @Test
  void keepsBaseWhoseFileWasReplaced() {
    assertThat(recordMissingBase("/volume?/bases/a.parquet")).isFalse();
    assertThat(recordMissingBase("/volume?/bases/b.parquet")).isFalse();
  }

  private boolean recordMissingBase(String location) {
    var slice = new FileSlice(location, 100, 0, 0, 10);
    return fallback.recordFailure(
        new UnreadableFileException(slice.getFileName(), "missing file", null),
        List.of(new BucketHistory(0, List.of(slice), 10, List.of(), 10)));
  }
}
