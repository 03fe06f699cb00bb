package io.lodestar.core.net;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.security.Authenticator;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Real threads, clocks and sockets. Every thread is a daemon. */
public final class NettyEnvironment implements Environment, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyEnvironment.class);
  private static final int HALT_EXIT_CODE = 70;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final int IDLE_THREAD_TIMEOUT_SECONDS = 60;

  private final BiConsumer<String, Throwable> haltHandler;
  private final List<NettyEventLoop> loops = new CopyOnWriteArrayList<>();
  private final List<ThreadPoolExecutor> executors = new CopyOnWriteArrayList<>();
  private final SecureRandom seeds = new SecureRandom();
  private final NettyNetwork network;
  private volatile boolean closed;

  /** Null if any thread may start others. */
  private volatile @Nullable ThreadStarter threadStarter;

  /**
   * Creates an environment whose {@link #halt} calls {@code haltHandler}, as does any exception
   * that escapes a task or a listener.
   */
  public NettyEnvironment(TransportConfig config, BiConsumer<String, Throwable> haltHandler) {
    this.haltHandler = haltHandler;
    network =
        new NettyNetwork(config, () -> startLoop("acceptor"), newBlockingExecutor("resolver", 4));
  }

  /** Returns an environment in which an uncaught exception stops the process. */
  public static NettyEnvironment forServer(TransportConfig config) {
    return new NettyEnvironment(
        config,
        (reason, cause) -> {
          try {
            LOG.error("Halting: {}", reason, cause);
          } finally {
            Runtime.getRuntime().halt(HALT_EXIT_CODE);
          }
        });
  }

  /** Returns an environment that logs uncaught exceptions, since it does not own the process. */
  public static NettyEnvironment forClient(TransportConfig config) {
    return new NettyEnvironment(config, (reason, cause) -> LOG.error(reason, cause));
  }

  /**
   * Has the executors' threads inherit the calling thread's priority from now on. They would
   * otherwise inherit that of whichever thread submits a task, and could not regain a higher one.
   */
  public void fixInheritedPriority() {
    threadStarter = new ThreadStarter();
  }

  /** Makes the client connections that are accepted from now on draw on {@code budget}. */
  public void setMemoryBudget(MemoryBudget budget) {
    network.setMemoryBudget(budget);
  }

  /** See {@link Authenticator#setRevokedClients}. */
  public void setRevokedClients(List<String> names) {
    Authenticator authenticator = network.findAuthenticator();
    if (authenticator != null) {
      authenticator.setRevokedClients(names);
    }
  }

  /** From now on, refuses connections from and to the nodes of any other cluster. */
  public void setClusterId(UUID clusterId) {
    network.setClusterId(clusterId);
  }

  /**
   * Makes a client refuse every cluster but the first that it meets. Requests name tables by id, so
   * they must not reach another cluster that later takes over the same addresses.
   */
  public void pinFirstCluster() {
    network.pinFirstCluster();
  }

  @Override
  public boolean isBlockingAllowed() {
    return !NettyEventLoop.isLoopThread();
  }

  @Override
  public EventLoop newEventLoop(String name) {
    return startLoop(name);
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    var executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, /* daemon= */ true),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    executors.add(executor);
    if (closed) {
      // A concurrent close would otherwise wait its whole timeout for this executor.
      executor.shutdown();
    }
    return task -> {
      Runnable guardedTask =
          () -> {
            try {
              task.run();
            } catch (Throwable e) {
              reportFailure(name, e);
            }
          };
      ThreadStarter starter = threadStarter;
      if (starter != null && isBlockingAllowed() && executor.getPoolSize() < threadCount) {
        starter.runAndWait(() -> executor.execute(guardedTask));
      } else {
        executor.execute(guardedTask);
      }
    };
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public void halt(String reason, Throwable cause) {
    haltHandler.accept(reason, cause);
  }

  /** Closes every connection and stops every thread. Tasks submitted afterwards are dropped. */
  @Override
  public void close() {
    closed = true;
    loops.forEach(NettyEventLoop::shutDown);
    executors.forEach(ThreadPoolExecutor::shutdown);
    if (!isBlockingAllowed()) {
      return;
    }
    for (NettyEventLoop loop : loops) {
      if (loop.getIoLoop().terminationFuture().awaitUninterruptibly(CLOSE_TIMEOUT.toMillis())) {
        loop.getFrameBuffers().checkAllReleased();
      }
    }
    for (ThreadPoolExecutor executor : executors) {
      if (!Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSE_TIMEOUT)) {
        LOG.warn("{} blocking tasks are still running after close", executor.getActiveCount());
      }
    }
  }

  private NettyEventLoop startLoop(String name) {
    var loop =
        new NettyEventLoop(
            name,
            NettyNetwork.newIoHandlerFactory(),
            seeds.nextLong(),
            failure -> reportFailure(name, failure));
    loops.add(loop);
    if (closed) {
      loop.shutDown();
    }
    return loop;
  }

  private void reportFailure(String threadName, Throwable failure) {
    if (closed) {
      LOG.debug("Uncaught exception on {} during shutdown", threadName, failure);
    } else {
      halt("uncaught exception on " + threadName, failure);
    }
  }
}
