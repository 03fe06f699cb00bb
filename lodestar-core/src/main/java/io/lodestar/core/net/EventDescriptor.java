package io.lodestar.core.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.function.Consumer;

/** An {@code eventfd} in a loop's epoll set. It is edge-triggered, and so is never read. */
record EventDescriptor(FileDescriptor fd, Runnable onSignal) implements EpollIoHandle {
  /** Returns the number of a new descriptor, which {@code loop} closes when it ends. */
  static int open(IoEventLoop loop, Runnable onSignal, Consumer<Throwable> onFailure) {
    var descriptor = new EventDescriptor(Native.newEventFd(), onSignal);
    Future<IoRegistration> registration = loop.register(descriptor);
    registration.addListener(
        ignored -> {
          try {
            registration.sync().getNow().submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
          } catch (RuntimeException e) {
            onFailure.accept(e);
          }
        });
    return descriptor.fd.intValue();
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    onSignal.run();
  }

  @Override
  public void close() throws IOException {
    fd.close();
  }
}
