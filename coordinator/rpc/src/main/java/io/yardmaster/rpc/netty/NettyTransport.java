package io.yardmaster.rpc.netty;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.rpc.IoThread;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.rpc.RpcSettings;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A coordinator's RPC port, all its outgoing connections, and each {@link IoThread}. */
public final class NettyTransport implements StorageClient, PeerClient, PeerServer, AutoCloseable {
  /** For traffic classes with small messages, which no receiver ever pushes back on. */
  private static final Duration SHORT_DELIVERY_TIMEOUT = Duration.ofSeconds(3);

  /** For traffic classes on which a busy receiver may stop reading for a while (N3). */
  private static final Duration LONG_DELIVERY_TIMEOUT = Duration.ofSeconds(15);

  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;
  private static final int RESOLVER_THREAD_COUNT = 8;
  private static final int MAX_ORDER_THREAD_COUNT = 4;

  private final HandlerRegistry handlers = new HandlerRegistry();
  private final Map<IoThread, EventLoopGroup> eventLoops = new EnumMap<>(IoThread.class);

  /** Platform threads, because a virtual one would queue behind all client sessions. */
  private final ExecutorService resolverExecutor =
      Executors.newFixedThreadPool(
          RESOLVER_THREAD_COUNT, Thread.ofPlatform().name("rpc-resolver-", 1).daemon().factory());

  private final Map<TrafficClass, ConnectionPool<Frame>> storagePools =
      new EnumMap<>(TrafficClass.class);
  private final Map<PeerTrafficClass, ConnectionPool<PeerFrame>> peerPools =
      new EnumMap<>(PeerTrafficClass.class);
  private final Credentials credentials;
  private final long maxQueuedBytes;
  private final String ownAddress;

  private NettyTransport(
      Settings settings,
      InetSocketAddress bindAddress,
      Credentials credentials,
      MeterRegistry registry) {
    this.credentials = credentials;
    maxQueuedBytes = settings.get(RpcSettings.RPC_MAX_QUEUED_BYTES);
    for (IoThread thread : IoThread.values()) {
      eventLoops.put(thread, createEventLoops(thread, settings));
    }
    for (TrafficClass trafficClass : TrafficClass.values()) {
      storagePools.put(
          trafficClass,
          new ConnectionPool<>(
              trafficClass, registry, address -> createStorageQueue(address, trafficClass)));
    }
    for (PeerTrafficClass trafficClass : PeerTrafficClass.values()) {
      peerPools.put(
          trafficClass,
          new ConnectionPool<>(
              trafficClass, registry, address -> createPeerQueue(address, trafficClass)));
    }
    String host = HostAndPort.fromString(settings.get(CoordinatorSettings.RPC_ADDRESS)).getHost();
    ownAddress = HostAndPort.fromParts(host, bindPort(bindAddress)).toString();
  }

  /** Listens on {@code rpc_address}; port 0 selects a free port. */
  public static NettyTransport start(Settings settings, MeterRegistry registry) {
    InetSocketAddress advertisedAddress = resolveSetting(settings, CoordinatorSettings.RPC_ADDRESS);
    if (advertisedAddress.getAddress().isAnyLocalAddress()) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "rpc_address=%s must be reachable by others; put a wildcard in rpc_listen_address"
              .formatted(settings.get(CoordinatorSettings.RPC_ADDRESS)));
    }
    InetSocketAddress bindAddress =
        settings.get(RpcSettings.RPC_LISTEN_ADDRESS).isEmpty()
            ? advertisedAddress
            : resolveSetting(settings, RpcSettings.RPC_LISTEN_ADDRESS);
    Credentials credentials =
        new Credentials(settings, bindAddress.getAddress().isLoopbackAddress());
    return new NettyTransport(settings, bindAddress, credentials, registry);
  }

  /** Returns an event loop on {@code thread}. It must be closed before this transport. */
  public ThreadEventLoop createEventLoop(IoThread thread) {
    EventLoop loop = getEventLoops(thread).next();
    return new ThreadEventLoop(loop, loop::inEventLoop);
  }

  /** Returns {@code rpc_address} with the port that was bound. */
  public String getAddress() {
    return ownAddress;
  }

  @Override
  public CompletableFuture<Reply> call(
      String address, TrafficClass trafficClass, Request request, Duration timeout) {
    return requireNonNull(storagePools.get(trafficClass))
        .submitCall(address, new StorageProtocol.StorageCall(request), timeout);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    if (address.equals(ownAddress)) {
      return callLocalHandler(method, request, timeout);
    }
    return requireNonNull(peerPools.get(method.trafficClass()))
        .submitCall(address, new PeerProtocol.PeerCall<>(method, request), timeout);
  }

  @Override
  public void connectToNode(String address, TrafficClass trafficClass) {
    requireNonNull(storagePools.get(trafficClass)).openConnection(address);
  }

  @Override
  public void connectToPeer(String address) {
    if (!address.equals(ownAddress)) {
      peerPools.values().forEach(pool -> pool.openConnection(address));
    }
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Handler<Q, R> handler) {
    handlers.register(method, handler);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void registerReserving(
      RpcMethod<Q, R> method, ReservingHandler<Q, R> handler) {
    handlers.registerReserving(method, handler);
  }

  @Override
  public void registerReportHandler(ReportHandler handler) {
    handlers.registerReportHandler(handler);
  }

  /** Closes the port and all connections, and fails their pending calls. */
  @Override
  public void close() {
    for (EventLoopGroup loops : eventLoops.values()) {
      loops
          .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .awaitUninterruptibly();
    }
    resolverExecutor.shutdownNow();
    storagePools.values().forEach(ConnectionPool::failRemainingCalls);
    peerPools.values().forEach(ConnectionPool::failRemainingCalls);
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLocalHandler(
      RpcMethod<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> result = new CompletableFuture<>();
    handlers
        .handleLocalRequest(method, request)
        .orTimeout(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)
        .whenComplete(
            (reply, failure) -> {
              switch (failure) {
                case null -> result.complete(reply);
                case TimeoutException _ ->
                    result.completeExceptionally(
                        new RpcException(
                            Reason.TIMEOUT,
                            "Local call of method=%s got no reply in %d ms"
                                .formatted(method.name(), timeout.toMillis())));
                default -> result.completeExceptionally(failure);
              }
            });
    return result;
  }

  private CallQueue<Frame> createStorageQueue(String address, TrafficClass trafficClass) {
    boolean heartbeat = trafficClass.getThread() == IoThread.HEARTBEAT;
    return new CallQueue<>(
        new Connector(
            address,
            getEventLoops(trafficClass.getThread()).next(),
            resolverExecutor,
            heartbeat ? SHORT_DELIVERY_TIMEOUT : LONG_DELIVERY_TIMEOUT),
        new StorageProtocol(credentials),
        maxQueuedBytes);
  }

  private CallQueue<PeerFrame> createPeerQueue(String address, PeerTrafficClass trafficClass) {
    return new CallQueue<>(
        new Connector(
            address,
            getEventLoops(trafficClass.getClientThread()).next(),
            resolverExecutor,
            switch (trafficClass) {
              case BULK, FORWARD, BULK_FORWARD -> LONG_DELIVERY_TIMEOUT;
              case ELECTION, REPLICATION, COMMIT, QUERY, CONTROL -> SHORT_DELIVERY_TIMEOUT;
            }),
        new PeerProtocol(credentials, trafficClass),
        maxQueuedBytes / trafficClass.getQueueWeight());
  }

  private int bindPort(InetSocketAddress bindAddress) {
    ChannelFuture binding =
        Sockets.createServerBootstrap(getEventLoops(IoThread.SHARED))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new ServerHandshakeHandler(
                                credentials,
                                handlers,
                                NettyTransport.this::getEventLoops,
                                maxQueuedBytes));
                  }
                })
            .bind(bindAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "Cannot listen on the RPC address %s:%d: %s"
              .formatted(
                  bindAddress.getHostString(), bindAddress.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  private static InetSocketAddress resolveSetting(Settings settings, Setting<String> setting) {
    try {
      return Sockets.resolveAddress(settings.get(setting));
    } catch (UnknownHostException | IllegalArgumentException | IllegalStateException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "Cannot resolve %s=%s as host:port".formatted(setting.name(), settings.get(setting)),
          e);
    }
  }

  private EventLoopGroup getEventLoops(IoThread thread) {
    return requireNonNull(eventLoops.get(thread));
  }

  private static EventLoopGroup createEventLoops(IoThread thread, Settings settings) {
    return switch (thread) {
      case SHARED -> Sockets.createEventLoops("rpc-io", getThreadCount(settings));
      case RAFT -> Sockets.createEventLoops("rpc-raft", 1);
      case MASTER -> Sockets.createEventLoops("master", 1);
      case INGEST -> Sockets.createEventLoops("ingest", 1);
      case NODE_COMMANDS ->
          Sockets.createEventLoops(
              "rpc-commands",
              Math.min(MAX_ORDER_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
      case HEARTBEAT -> Sockets.createEventLoops("rpc-heartbeat", 1);
    };
  }

  private static int getThreadCount(Settings settings) {
    int threadCount = settings.get(RpcSettings.RPC_THREAD_COUNT);
    return threadCount > 0
        ? threadCount
        : Math.max(2, Runtime.getRuntime().availableProcessors() / 4);
  }
}
