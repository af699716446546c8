package io.yardmaster.server.mysql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.yardmaster.server.ClientListener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a channel's bytes from its event loop to the connection's thread.
 *
 * <p>The socket stays readable while a statement runs, because that is how a disconnect is noticed.
 * Reading pauses only while a client is more than {@link #MAX_QUEUED_BYTES} ahead.
 */
final class ChannelInput extends ChannelInboundHandlerAdapter {
  private static final Logger logger = LoggerFactory.getLogger(ChannelInput.class);
  private static final int MAX_QUEUED_BYTES = 16 << 10;
  private static final ByteBuf END_OF_INPUT = Unpooled.EMPTY_BUFFER;

  private final Channel channel;
  private final BlockingQueue<ByteBuf> chunks = new LinkedBlockingQueue<>();
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private final ReadTimeout readTimeout;
  private ByteBuf currentChunk = Unpooled.EMPTY_BUFFER;

  ChannelInput(Channel channel) {
    this.channel = channel;
    this.readTimeout = new ReadTimeout(channel.eventLoop(), channel::close);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf received = (ByteBuf) message;
    byte[] bytes = ByteBufUtil.getBytes(received); // A heap copy needs no reference counting.
    received.release();
    if (bytes.length > 0) {
      queuedBytes.addAndGet(bytes.length);
      updateAutoRead();
      chunks.add(Unpooled.wrappedBuffer(bytes));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    readTimeout.close();
    chunks.add(END_OF_INPUT);
  }

  /** A drain ends the input after the commands that have arrived, which are still answered. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == ClientListener.Event.DRAIN) {
      chunks.add(END_OF_INPUT);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    logger.debug("Closing the MySQL connection from {}", channel.remoteAddress(), cause);
    channel.close();
  }

  /** Blocks until {@code length} bytes have arrived. */
  ByteBuf readBytes(int length, Duration timeout) {
    if (currentChunk.isReadable(length)) {
      return currentChunk.readSlice(length);
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    ByteBuf bytes = Unpooled.wrappedBuffer(new byte[length]).clear();
    while (bytes.isWritable()) {
      bytes.writeBytes(readAvailable(bytes.writableBytes(), deadlineNanos));
    }
    return bytes;
  }

  void skipBytes(int length, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (int remaining = length; remaining > 0; ) {
      remaining -= readAvailable(remaining, deadlineNanos).readableBytes();
    }
  }

  /**
   * Decrypts from here on. The client sends its first TLS record without waiting, so unread bytes
   * go through the pipeline again; none of them is ever taken as plain text.
   */
  void startTls(SslContext tls) {
    channel
        .eventLoop()
        .submit(
            () -> {
              List<ByteBuf> unread = new ArrayList<>(List.of(currentChunk));
              currentChunk = Unpooled.EMPTY_BUFFER;
              chunks.drainTo(unread);
              if (!channel.isActive()) {
                chunks.add(END_OF_INPUT);
                return;
              }
              queuedBytes.set(0);
              // The handshake's public-key operations would delay the loop's other connections.
              channel
                  .pipeline()
                  .addFirst(tls.newHandler(channel.alloc(), Thread::startVirtualThread));
              unread.forEach(chunk -> channel.pipeline().fireChannelRead(chunk.copy()));
              channel.pipeline().fireChannelReadComplete();
              updateAutoRead();
            })
        .syncUninterruptibly();
  }

  private ByteBuf readAvailable(int maxLength, long deadlineNanos) {
    if (!currentChunk.isReadable()) {
      currentChunk = takeChunk(deadlineNanos);
    }
    return currentChunk.readSlice(Math.min(maxLength, currentChunk.readableBytes()));
  }

  private ByteBuf takeChunk(long deadlineNanos) {
    ByteBuf chunk = awaitChunk(deadlineNanos);
    if (!chunk.isReadable()) {
      throw new ConnectionClosedException("end of input or read timeout");
    }
    if (queuedBytes.getAndAdd(-chunk.readableBytes()) > MAX_QUEUED_BYTES) {
      channel.eventLoop().execute(this::updateAutoRead);
    }
    return chunk;
  }

  private ByteBuf awaitChunk(long deadlineNanos) {
    readTimeout.beginRead(deadlineNanos);
    try {
      return chunks.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return END_OF_INPUT;
    } finally {
      readTimeout.endRead();
    }
  }

  /** Runs only on the event loop, so that pausing and resuming cannot be reordered. */
  private void updateAutoRead() {
    channel.config().setAutoRead(queuedBytes.get() <= MAX_QUEUED_BYTES);
  }
}
