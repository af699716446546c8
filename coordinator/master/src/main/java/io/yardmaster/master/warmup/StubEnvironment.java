package io.yardmaster.master.warmup;

import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.metadata.history.MemoryStore;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Creates a {@link MasterEnvironment} that uses no socket, file or metric of the coordinator. */
public final class StubEnvironment {
  private StubEnvironment() {}

  public static MasterEnvironment create(EventLoop loop) {
    MetadataStateMachine stateMachine = new MetadataStateMachine(new MemoryStore());
    NoPeers peers = new NoPeers();
    return new MasterEnvironment(
        Settings.DEFAULTS,
        loop,
        loop,
        new SplittableRandom(1),
        stateMachine,
        new StubJournal(stateMachine),
        new StubNodes(),
        peers,
        peers,
        new SimpleMeterRegistry());
  }

  private static final class NoPeers implements PeerClient, PeerServer {
    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
        String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      return CompletableFuture.failedFuture(
          new RpcException(RpcException.Reason.UNREACHABLE, "The warm-up has no peers"));
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void register(
        RpcMethod<Q, R> method, Handler<Q, R> handler) {}

    @Override
    public void registerReportHandler(ReportHandler handler) {}
  }
}
