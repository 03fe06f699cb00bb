package io.lodestar.core.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class FrameBufferPoolTest {
  private static final int FRAME_BYTES = 10_000;

  private final FrameBufferPool pool = new FrameBufferPool();
  private final byte[] buffer = pool.acquireBuffer(FRAME_BYTES);

  @Test
  void exhaustedPoolHasNoBufferUntilOneIsReleased() {
    assertThat(pool.acquireBuffer(FRAME_BYTES)).isNotNull().isNotSameAs(buffer);
    assertThat(pool.acquireBuffer(FRAME_BYTES)).isNotNull().isNotSameAs(buffer);
    assertThat(pool.acquireBuffer(FRAME_BYTES)).isNull();

    pool.releaseBuffer(buffer);

    assertThat(pool.acquireBuffer(100)).isNull();
    assertThat(pool.acquireBuffer(buffer.length + 1)).isNull();
    assertThat(pool.acquireBuffer(buffer.length)).isSameAs(buffer);
  }

  @Test
  void writeAfterReleaseIsDetected() {
    pool.releaseBuffer(buffer);
    buffer[17] = 1;

    assertThatThrownBy(pool::checkAllReleased).hasMessageContaining("index=17");
    assertThatThrownBy(() -> pool.acquireBuffer(FRAME_BYTES)).hasMessageContaining("index=17");
  }

  @Test
  void secondReleaseIsDetected() {
    pool.releaseBuffer(buffer);

    assertThatThrownBy(() -> pool.releaseBuffer(buffer)).hasMessageContaining("released twice");
  }
}
