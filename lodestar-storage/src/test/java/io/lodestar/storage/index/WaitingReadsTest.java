package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitingReadsTest {
  @Test
  void normalReadsOvertakeLowOnesWithoutStarvingThem() {
    var reads = new WaitingReads(ArrayDeque::new);
    reads.addAll(Collections.nCopies(5, createRequest(true)));
    reads.addAll(Collections.nCopies(10, createRequest(false)));

    assertThat(
            Stream.generate(reads::poll)
                .limit(15)
                .map(request -> request.isLowPriority() ? "L" : "n")
                .collect(Collectors.joining()))
        .isEqualTo("nnnnnnnLnnnLLLL");
    assertThat(reads.isEmpty()).isTrue();
  }

  private static ReadQueue.Request createRequest(boolean isLowPriority) {
    return Reflection.newProxy(ReadQueue.Request.class, (_, _, _) -> isLowPriority);
  }
}
