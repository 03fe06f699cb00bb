package io.lodestar.server.api;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.server.http.HttpException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the listings that are collected at once, since their size is unknown until then. */
final class ListingLimiter {
  private static final int MAX_LISTING_COUNT = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final Semaphore permits = new Semaphore(MAX_LISTING_COUNT, /* fair= */ true);

  /** Runs {@code listing} on the calling thread, or throws status 503. */
  <T> T collectListing(Supplier<T> listing) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, TIMEOUT)) {
      throw new HttpException(
          503,
          "the node has been at its limit of %d concurrent listings for %d s"
              .formatted(MAX_LISTING_COUNT, TIMEOUT.toSeconds()));
    }
    try {
      return listing.get();
    } finally {
      permits.release();
    }
  }
}
