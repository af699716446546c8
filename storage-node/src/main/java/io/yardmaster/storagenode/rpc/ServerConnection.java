package io.yardmaster.storagenode.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.HelloRequest;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.runtime.NodeLog;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** One accepted connection and the thread that reads it (N1 to N4). */
final class ServerConnection {
  private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(10);

  /** A peer that stalls inside a large frame holds memory that other connections need. */
  private static final Duration LARGE_FRAME_STALL_TIMEOUT = Duration.ofSeconds(30);

  private static final int LARGE_FRAME_BYTES = 256 << 10;
  private static final long SLOW_TASKS_NANOS = Duration.ofMillis(20).toNanos();

  private final FrameChannel channel;
  private final RpcServer.Context context;
  private final Consumer<ServerConnection> closeListener;
  private final AtomicLong unansweredBytes = new AtomicLong();
  private volatile boolean paused;

  // Guarded by this.
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int readerGeneration;
  private boolean runningTasks;
  private long tasksStartNanos;

  ServerConnection(
      FrameChannel channel, RpcServer.Context context, Consumer<ServerConnection> closeListener) {
    this.channel = channel;
    this.context = context;
    this.closeListener = closeListener;
  }

  void start() {
    context.threads().execute(() -> serve(0));
  }

  /**
   * If the reader is busy with slow tasks, leaves the running one to it and starts a new reader.
   */
  synchronized void replaceBusyReader() {
    if (!runningTasks || System.nanoTime() - tasksStartNanos < SLOW_TASKS_NANOS) {
      return;
    }
    runningTasks = false;
    handOffTasks();
    int generation = ++readerGeneration;
    context.threads().execute(() -> serve(generation));
  }

  void close() {
    channel.close();
    closeListener.accept(this);
  }

  private void serve(int generation) {
    try {
      if (generation == 0) {
        receiveHello();
      }
      while ((channel.hasBufferedFrame() && !isOverloaded()) || runTasks(generation)) {
        awaitCapacity();
        receiveCall();
      }
    } catch (IOException e) {
      close();
      handOffTasks(); // N3: closing a connection cancels nothing.
    }
  }

  private void receiveHello() throws IOException {
    long startNanos = System.nanoTime();
    channel.setWaitLimit(_ -> FrameChannel.getRemainingMillis(startNanos, HELLO_TIMEOUT));
    Frame frame = readRequest(Frames.readLength(channel, Frames.MAX_HELLO_FRAME_BYTES));
    Reply.Builder reply = answerHello(frame.getRequest());
    new ServerCall(frame, 0).sendReply(reply);
    if (reply.getStatus() != Status.OK) {
      throw new ProtocolException(reply.getMessage());
    }
  }

  private Reply.Builder answerHello(Request request) {
    Reply.Builder reply = Reply.newBuilder();
    HelloRequest hello = request.getHello();
    if (!request.hasHello()) {
      return reply.setStatus(Status.UNAUTHENTICATED).setMessage("The first call must be Hello");
    }
    if (hello.getProtocolVersion() != Frames.PROTOCOL_VERSION) {
      return reply
          .setStatus(Status.UNSUPPORTED_VERSION)
          .setMessage(
              "protocol_version=%d, expected %d"
                  .formatted(hello.getProtocolVersion(), Frames.PROTOCOL_VERSION));
    }
    if (!MessageDigest.isEqual(hello.getToken().getBytes(UTF_8), context.token().getBytes(UTF_8))) {
      return reply
          .setStatus(Status.UNAUTHENTICATED)
          .setMessage("The token differs from the node's token_file");
    }
    return reply.setStatus(Status.OK);
  }

  private void receiveCall() throws IOException {
    channel.setWaitLimit(_ -> 0);
    int length = Frames.readLength(channel, Frames.MAX_FRAME_BYTES);
    if (length < LARGE_FRAME_BYTES) {
      dispatchCall(new ServerCall(readRequest(length), length));
      return;
    }
    context.largeFrameBytes().acquireUninterruptibly(length);
    try {
      channel.setWaitLimit(
          startNanos -> FrameChannel.getRemainingMillis(startNanos, LARGE_FRAME_STALL_TIMEOUT));
      dispatchCall(new ServerCall(readRequest(length), length));
    } finally {
      context.largeFrameBytes().release(length);
    }
  }

  private Frame readRequest(int length) throws IOException {
    Frame frame = Frames.readBody(channel, length);
    if (!frame.hasRequest()) {
      throw new ProtocolException(
          "The frame with call_id=%d has no request".formatted(frame.getCallId()));
    }
    return frame;
  }

  private void dispatchCall(Call call) {
    try {
      context.handler().handleCall(call);
    } catch (EngineException refusal) {
      call.sendReply(RequestException.toReply(refusal));
    } catch (RuntimeException e) {
      NodeLog.logFailure("Failed in method=" + call.getRequest().getBodyCase(), e);
      call.sendReply(Reply.newBuilder().setStatus(Status.INTERNAL_ERROR).setMessage(e.toString()));
    }
  }

  /** Returns false if another thread has become the reader meanwhile. */
  private boolean runTasks(int generation) {
    long startNanos = System.nanoTime();
    while (true) {
      Runnable task;
      synchronized (this) {
        if (generation != readerGeneration) {
          return false;
        }
        task = tasks.poll();
        runningTasks = task != null;
        tasksStartNanos = startNanos;
      }
      if (task == null) {
        return true;
      }
      task.run();
    }
  }

  private synchronized void handOffTasks() {
    if (!tasks.isEmpty()) {
      List<Runnable> remainingTasks = List.copyOf(tasks);
      tasks.clear();
      context.threads().execute(() -> remainingTasks.forEach(Runnable::run));
    }
  }

  private boolean isOverloaded() {
    return unansweredBytes.get() + channel.getQueuedBytes() > context.maxInflightBytes();
  }

  private void awaitCapacity() throws IOException {
    paused = true;
    while (isOverloaded()) {
      channel.awaitWakeUp();
    }
    paused = false;
  }

  private final class ServerCall implements Call {
    private final Frame frame;
    private final int length;

    ServerCall(Frame frame, int length) {
      this.frame = frame;
      this.length = length;
      unansweredBytes.addAndGet(length);
    }

    @Override
    public Request getRequest() {
      return frame.getRequest();
    }

    @Override
    public void sendReply(Reply.Builder reply) {
      Frame replyFrame = Frame.newBuilder().setCallId(frame.getCallId()).setReply(reply).build();
      if (replyFrame.getSerializedSize() > Frames.MAX_FRAME_BYTES) {
        boolean isRead =
            reply.hasGetReplicas() || reply.hasExecuteFragment() || reply.hasFetchPage();
        sendReply(
            reply
                .clearBody()
                .setStatus(isRead ? Status.INVALID_ARGUMENT : Status.INTERNAL_ERROR)
                .setMessage(
                    "The reply has %d bytes, expected at most %d"
                        .formatted(replyFrame.getSerializedSize(), Frames.MAX_FRAME_BYTES)));
        return;
      }
      context.handler().recordReply(getRequest().getBodyCase(), replyFrame.getReply());
      channel.sendFrame(replyFrame);
      unansweredBytes.addAndGet(-length);
      if (paused) {
        channel.wakeReader();
      }
    }

    @Override
    public void runAfterDispatch(Runnable task) {
      synchronized (ServerConnection.this) {
        tasks.add(task);
      }
    }
  }
}
