package io.yardmaster.testing.fault;

import com.google.common.base.Suppliers;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.PortPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Forwards each member's advertised port to its real port, so that a test can block or delay the
 * bytes between any two members, in either direction, without privileges.
 *
 * <p>Blocked bytes are delivered when the block is lifted, as TCP would retransmit them. That is
 * the hard case for fencing: commands arrive long after their master was replaced. Clients are
 * never affected. Thread-safe.
 */
public final class FaultyNetwork implements AutoCloseable {
  private static final Duration FOREVER = Duration.ofDays(365);
  private static final int ACCEPT_BACKLOG = 1024;

  private final SocketOwners socketOwners;
  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** One direction of a connection that {@code client} opened to {@code server}. */
  private record Flow(Member client, Member server, boolean towardServer) {
    boolean connects(Collection<Member> senders, Collection<Member> receivers) {
      return !client.equals(server)
          && senders.contains(towardServer ? client : server)
          && receivers.contains(towardServer ? server : client);
    }
  }

  private record Rule(Predicate<Flow> scope, Duration delay) {}

  /** Starts forwarding for all members of {@code cluster}, whose ports must have a proxy offset. */
  public FaultyNetwork(LocalCluster cluster) {
    socketOwners = new SocketOwners(cluster);
    cluster.getMembers().forEach(this::addMember);
  }

  public void addMember(Member member) {
    int port = member.listenPort() + member.ports().proxyOffset();
    try {
      ServerSocket listener =
          new ServerSocket(port, ACCEPT_BACKLOG, InetAddress.ofLiteral(PortPlan.HOST));
      threads.execute(() -> acceptConnections(listener, member));
    } catch (IOException e) {
      throw new ClusterException("Cannot listen on port " + port, e);
    }
  }

  public Fault blockOneWay(Collection<Member> senders, Collection<Member> receivers) {
    return addRule(flow -> flow.connects(senders, receivers), FOREVER);
  }

  /** Holds the calls that {@code clients} make, but not their replies to {@code servers}. */
  public Fault blockCalls(Collection<Member> clients, Collection<Member> servers) {
    return addRule(flow -> flow.towardServer() && flow.connects(clients, servers), FOREVER);
  }

  public Fault blockBothWays(Collection<Member> side, Collection<Member> otherSide) {
    return delayBothWays(side, otherSide, FOREVER);
  }

  public Fault delayBothWays(
      Collection<Member> side, Collection<Member> otherSide, Duration delay) {
    return addRule(flow -> flow.connects(side, otherSide) || flow.connects(otherSide, side), delay);
  }

  /** Interrupting a virtual thread closes the socket on which it waits. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private long getDelayNanos(
      Supplier<Optional<Member>> client, Member server, boolean towardServer) {
    if (rules.isEmpty() || client.get().isEmpty()) {
      return 0;
    }
    Flow flow = new Flow(client.get().orElseThrow(), server, towardServer);
    return rules.stream()
        .filter(rule -> rule.scope().test(flow))
        .mapToLong(rule -> rule.delay().toNanos())
        .sum();
  }

  private Fault addRule(Predicate<Flow> scope, Duration delay) {
    Rule rule = new Rule(scope, delay);
    rules.add(rule);
    return () -> rules.remove(rule);
  }

  private void acceptConnections(ServerSocket listener, Member server) {
    try (listener) {
      while (true) {
        Socket clientSocket = listener.accept();
        threads.execute(() -> forwardConnection(clientSocket, server));
      }
    } catch (IOException e) {
      if (!threads.isShutdown()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void forwardConnection(Socket clientSocket, Member server) {
    long acceptNanos = System.nanoTime();
    try (clientSocket;
        Socket serverSocket =
            new Socket(InetAddress.ofLiteral(PortPlan.HOST), server.listenPort())) {
      // The lookup is slow, so it waits until a rule needs it.
      Supplier<Optional<Member>> client =
          Suppliers.memoize(() -> socketOwners.findPeer(clientSocket, acceptNanos));
      CompletableFuture.anyOf(
              new DelayedStream(
                      clientSocket, serverSocket, () -> getDelayNanos(client, server, true))
                  .start(threads),
              new DelayedStream(
                      serverSocket, clientSocket, () -> getDelayNanos(client, server, false))
                  .start(threads))
          .get();
    } catch (IOException
        | InterruptedException
        | ExecutionException
        | RejectedExecutionException e) {
      // The member is down or the network was closed; the client sees its connection close.
    }
  }
}
