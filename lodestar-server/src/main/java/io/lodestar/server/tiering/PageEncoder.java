package io.lodestar.server.tiering;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.EncodedChanges;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encodes the full pages of one shard in the background, one at a time. Used on the shard's loop.
 */
final class PageEncoder {
  private static final Logger LOG = LoggerFactory.getLogger(PageEncoder.class);

  private record Request(Page page, Schema schema) {}

  private final EventLoop loop;
  private final Executor executor;
  private final BiConsumer<Page, EncodedChanges> resultHandler;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private final TieringEncoderPool encoders;
  private boolean busy;

  /** {@code resultHandler} runs on the loop, unless the page was released meanwhile. */
  PageEncoder(
      EventLoop loop,
      Executor executor,
      TieringEncoderPool encoders,
      BiConsumer<Page, EncodedChanges> resultHandler) {
    this.loop = loop;
    this.executor = executor;
    this.encoders = encoders;
    this.resultHandler = resultHandler;
  }

  /** Queues a sealed page. {@code schema} must decode all of its changes. */
  void submitPage(Page page, Schema schema) {
    requests.add(new Request(page, schema));
    startNextTask();
  }

  private void startNextTask() {
    while (!requests.isEmpty() && requests.element().page().isReleased()) {
      requests.remove();
    }
    if (busy || requests.isEmpty()) {
      return;
    }
    busy = true;
    Request request = requests.remove();
    List<ChangeBatch> batches = request.page().getBatches();
    executor.execute(
        () -> {
          EncodedChanges encoded = tryEncode(request.schema(), batches);
          loop.execute(
              () -> {
                busy = false;
                if (encoded != null && !request.page().isReleased()) {
                  resultHandler.accept(request.page(), encoded);
                }
                startNextTask();
              });
        });
  }

  /** After a failure the page keeps its batches, and the file's writer encodes them. */
  private @Nullable EncodedChanges tryEncode(Schema schema, List<ChangeBatch> batches) {
    try {
      return encoders.encodeChanges(schema, batches);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot encode a page of bucket {}", batches.getFirst().bucket(), e);
      return null;
    }
  }
}
