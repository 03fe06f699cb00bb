package io.lodestar.flink;

import java.io.IOException;
import java.io.InterruptedIOException;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.StateBackendFactory;
import org.apache.flink.runtime.state.hashmap.HashMapStateBackend;

/**
 * Blocks the restore of Flink's upsert materializer until its task is cancelled. Flink reports only
 * a job's first failure, which then cannot be the materializer's.
 */
public final class MaterializerBlockingBackend extends HashMapStateBackend {
  private static final long serialVersionUID = 1;

  /** A value for {@code state.backend.type}. */
  public static final class Factory implements StateBackendFactory<MaterializerBlockingBackend> {
    @Override
    public MaterializerBlockingBackend createFromConfig(ReadableConfig config, ClassLoader loader) {
      return new MaterializerBlockingBackend();
    }
  }

  @Override
  public HashMapStateBackend configure(ReadableConfig config, ClassLoader loader) {
    return this;
  }

  @Override
  public <K> AbstractKeyedStateBackend<K> createKeyedStateBackend(
      KeyedStateBackendParameters<K> parameters) throws IOException {
    if (parameters.getOperatorIdentifier().contains("Materializer")) {
      try {
        Thread.sleep(Long.MAX_VALUE);
      } catch (InterruptedException e) {
        throw new InterruptedIOException("the materializer's task was cancelled");
      }
    }
    return super.createKeyedStateBackend(parameters);
  }
}
