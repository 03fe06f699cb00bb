package io.lodestar.client.internal.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TagTableTest {
  @Test
  void behavesLikeAMapWhoseKeysAreNeverReused() {
    var random = new SplittableRandom(1);
    var table = new TagTable<Integer>();
    Map<Long, Integer> expected = new HashMap<>();
    long lastTag = -1;
    for (int request = 0; request < 100_000; request++) {
      if (random.nextInt(4) == 0) {
        long tag = table.add(request);
        assertThat(tag).isGreaterThan(lastTag);
        expected.put(tag, request);
        lastTag = tag;
      } else if (random.nextInt(2000) == 0) {
        int divisor = random.nextInt(1, 3);
        List<Integer> matches = expected.values().stream().filter(id -> id % divisor == 0).toList();
        expected.values().removeAll(matches);
        assertThat(table.removeIf(id -> id % divisor == 0).values())
            .containsExactlyInAnyOrderElementsOf(matches);
      } else {
        // Most of these tags were answered already, or share a slot with an unanswered request.
        long tag = lastTag + 2 - random.nextLong(1L << random.nextInt(12));
        assertThat(table.remove(tag)).isEqualTo(expected.remove(tag));
      }
      assertThat(table.isEmpty()).isEqualTo(expected.isEmpty());
    }
  }
}
