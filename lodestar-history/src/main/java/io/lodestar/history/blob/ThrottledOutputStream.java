package io.lodestar.history.blob;

import com.google.common.util.concurrent.RateLimiter;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Blocks its writer so that it stays below a rate. */
public final class ThrottledOutputStream extends FilterOutputStream {
  private static final int SLICE_BYTES = 1 << 20;

  private final RateLimiter limiter;

  public ThrottledOutputStream(OutputStream output, long maxBytesPerSecond) {
    super(output);
    limiter = RateLimiter.create((double) maxBytesPerSecond);
  }

  @Override
  public void write(byte[] array, int offset, int length) throws IOException {
    for (int writtenCount = 0; writtenCount < length; writtenCount += SLICE_BYTES) {
      int count = Math.min(SLICE_BYTES, length - writtenCount);
      limiter.acquire(count);
      out.write(array, offset + writtenCount, count);
    }
  }
}
