package io.yardmaster.consensus.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the library's transport. The library loads one factory per JVM, so each member's sender
 * reaches its client through {@link MemberOptions}.
 */
@SPI(priority = 1)
public final class RaftTransportFactory implements RaftRpcFactory {
  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> configurer) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> configurer) {
    throw new UnsupportedOperationException("RaftRequestHandler serves Raft's requests");
  }

  /**
   * Reports every endpoint as connected, and connects on demand. The library would otherwise wait
   * for a connection while it holds the node's lock.
   */
  private static final class Client implements RpcClient {
    private @Nullable RaftRequestSender sender;

    @Override
    public boolean init(RpcOptions options) {
      sender = ((MemberOptions) options).getSender();
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint endpoint,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMillis) {
      requireNonNull(sender)
          .sendRequest(
              endpoint.toString(), (Message) request, Duration.ofMillis(timeoutMillis), callback);
    }

    @Override
    public Object invokeSync(
        Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
      throw new UnsupportedOperationException("Only a disconnected endpoint gets a blocking call");
    }

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

    @Override
    public void shutdown() {}
  }
}
