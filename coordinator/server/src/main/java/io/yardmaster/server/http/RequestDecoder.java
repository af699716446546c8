package io.yardmaster.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.Reservation;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes requests whose header values may have control characters, since loaders send one such as
 * 0x01 or 0x1F as the value of {@code column_separator}.
 *
 * <p>Even without validation, Netty refuses a value that starts with a control character which Java
 * counts as white space. So that byte is masked with one that UTF-8 never uses.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final Logger logger = LoggerFactory.getLogger(RequestDecoder.class);
  private static final String MASKED_CHARACTERS = "\u000B\f\u001C\u001D\u001E\u001F";
  private static final int FIRST_MASK = 0xF5;

  /** Each takes about 150 bytes of heap, however short it is. */
  private static final int MAX_HEADER_COUNT = 200;

  /** The limit on connections bounds the memory of smaller headers. */
  private static final int UNRESERVED_BYTES = 32 << 10;

  /** Headers are in the decoder's buffer, in the request and in the call. */
  private static final long COPY_COUNT = 3;

  private final int maxHeaderBytes;

  /** Lasts until the connection closes, because the decoder keeps its buffer. */
  private final Reservation memory;

  private int headerBytes;
  private int headerCount;
  private boolean isPaused;
  private boolean hasDeferredShutdown;

  RequestDecoder(int maxHeaderBytes, Budget headerMemory) {
    super(
        new HttpDecoderConfig()
            .setMaxHeaderSize(maxHeaderBytes)
            .setMaxChunkSize(RequestBody.MAX_BUFFERED_BYTES)
            .setHeadersFactory(
                DefaultHttpHeadersFactory.headersFactory().withValueValidation(false)));
    memory = new Reservation(headerMemory);
    this.maxHeaderBytes = maxHeaderBytes;
  }

  /** Netty maps each byte of a value to one character, whereas clients send UTF-8. */
  static String decodeHeaderValue(String value) {
    byte[] bytes = value.getBytes(ISO_8859_1);
    int maskIndex = value.isEmpty() ? -1 : value.charAt(0) - FIRST_MASK;
    if (maskIndex >= 0 && maskIndex < MASKED_CHARACTERS.length()) {
      bytes[0] = (byte) MASKED_CHARACTERS.charAt(maskIndex);
    }
    return new String(bytes, UTF_8);
  }

  boolean isPaused() {
    return isPaused;
  }

  /** Leaves further input as bytes, which take a small fraction of the memory of their headers. */
  void pauseDecoding() {
    isPaused = true;
  }

  /** Decodes the buffered input, up to the next pause. */
  void resumeDecoding(ChannelHandlerContext context) {
    isPaused = false;
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
      if (hasDeferredShutdown) {
        hasDeferredShutdown = false;
        userEventTriggered(context, ChannelInputShutdownEvent.INSTANCE);
      }
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    if (isPaused) {
      return;
    }
    int readerIndex = input.readerIndex();
    super.decode(context, input, messages);
    int consumedBytes = input.readerIndex() - readerIndex;
    if (messages.isEmpty() || messages.getFirst() instanceof HttpMessage) {
      headerBytes = Math.min(headerBytes + consumedBytes, maxHeaderBytes);
    }
    // An unfinished line stays in the input.
    int pendingBytes = consumedBytes == 0 && messages.isEmpty() ? input.readableBytes() : 0;
    int countedBytes = Math.min(headerBytes + pendingBytes, maxHeaderBytes) - UNRESERVED_BYTES;
    if (!memory.tryGrowTo(COPY_COUNT * countedBytes, /* headroomBytes= */ 0)) {
      // Connectors retry a lost connection, but misread each other's error replies.
      logger.warn(
          "Closing the connection from {}: the memory for large HTTP headers is exhausted",
          context.channel().remoteAddress());
      messages.forEach(ReferenceCountUtil::release);
      messages.clear();
      input.skipBytes(input.readableBytes());
      isPaused = true;
      context.close();
    }
    if (!messages.isEmpty()) {
      headerBytes = 0;
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    memory.release();
    super.handlerRemoved0(context);
  }

  /** After a read that gave no message, Netty would read again regardless of back-pressure. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (isPaused) {
      discardSomeReadBytes();
    } else {
      super.channelReadComplete(context);
    }
  }

  /** At the end of the input, Netty would discard the buffered requests. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (isPaused && event instanceof ChannelInputShutdownEvent) {
      hasDeferredShutdown = true;
    } else {
      super.userEventTriggered(context, event);
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    headerCount = 0;
    return super.createMessage(initialLine);
  }

  /** Netty calls this with its own copy of the header line, before it reads the value. */
  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headerCount > MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException(
          "The request exceeds maxHeaderCount=" + MAX_HEADER_COUNT);
    }
    int index = start + length + ":".length();
    while (index < line.length && (line[index] == ' ' || line[index] == '\t')) {
      index++;
    }
    int maskIndex = index < line.length ? MASKED_CHARACTERS.indexOf(line[index]) : -1;
    if (maskIndex >= 0) {
      line[index] = (byte) (FIRST_MASK + maskIndex);
    }
    return super.splitHeaderName(line, start, length);
  }

  /** A proxy may have framed this request differently, so no other may follow it (RFC 9112). */
  @Override
  protected void handleTransferEncodingChunkedWithContentLength(HttpMessage message) {
    super.handleTransferEncodingChunkedWithContentLength(message);
    HttpUtil.setKeepAlive(message, false);
  }
}
