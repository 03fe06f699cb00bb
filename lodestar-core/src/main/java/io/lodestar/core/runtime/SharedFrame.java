package io.lodestar.core.runtime;

/**
 * A frame that is assembled and checksummed once, and sent on many connections. Its memory is freed
 * when its creator has closed it and every connection has written or discarded it. Sending or
 * closing a closed frame throws {@link IllegalStateException}.
 */
public interface SharedFrame extends AutoCloseable {
  int getLength();

  @Override
  void close();
}
