package io.yardmaster.storagenode.harness;

import static io.yardmaster.storagenode.harness.TestMessages.createHelloRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.NodeSettings;
import io.yardmaster.storagenode.StorageNode;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A registered node under test, with a connection to it and a master that receives its reports.
 *
 * <p>The system property {@code conformance.address} selects a running node instead of the
 * reference node, {@code conformance.peer_address} a second one, and {@code conformance.token}
 * their token. Tests that must configure or restart a node are then skipped.
 */
public final class TestNode implements AutoCloseable {
  public static final String TOKEN =
      System.getProperty("conformance.token", isExternal() ? "" : "test-token");

  private static final String ADDRESS_PROPERTY = "conformance.address";

  private final FakePeer master = new FakePeer();
  private final ProtocolClient client =
      new ProtocolClient(request -> getConnection().call(request), master.getAddress());
  private final Properties settings = new Properties();
  private final Path directory;

  /** Empty for a node in this JVM. */
  private final List<String> jvmOptions;

  private Closeable runningNode = () -> {};
  private volatile String address;
  private volatile SocketDriver connection;

  private TestNode(List<String> jvmOptions) {
    this.jvmOptions = jvmOptions;
    try {
      directory = Files.createTempDirectory("storage-node");
      settings.setProperty(
          "token_file", Files.writeString(directory.resolve("token"), TOKEN + "\n").toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    settings.setProperty("listen_address", "127.0.0.1:0");
    settings.setProperty("data_directory", getDataDirectory().toString());
  }

  /** Returns the external node if there is one, and otherwise a new node with default settings. */
  public static TestNode connectOrStart() {
    return isExternal() ? connectExternal(ADDRESS_PROPERTY) : start();
  }

  /** Like {@link #connectOrStart}, for the second node of a test. */
  public static TestNode connectOrStartPeer() {
    return isExternal() ? connectExternal("conformance.peer_address") : start();
  }

  /** Starts a node in this JVM. Each setting is "name=value". */
  public static TestNode start(String... settings) {
    return startProcess(List.of(), settings);
  }

  /** Starts a node in a JVM of its own. */
  public static TestNode startProcess(List<String> jvmOptions, String... settings) {
    assumeTrue(!isExternal(), "The test needs a node that it can configure and restart");
    TestNode node = new TestNode(jvmOptions);
    try {
      node.restart(settings);
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  static boolean isExternal() {
    return System.getProperty(ADDRESS_PROPERTY) != null;
  }

  public ProtocolClient getClient() {
    return client;
  }

  public FakePeer getMaster() {
    return master;
  }

  /** The port changes with each restart. */
  public String getAddress() {
    return address;
  }

  /** Returns the connection that {@link #getClient} uses. */
  public SocketDriver getConnection() {
    return connection;
  }

  public NodeProcess getProcess() {
    return (NodeProcess) runningNode;
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public long measureDiskUsage() {
    return Arrays.stream(getDataDirectory().toFile().listFiles()).mapToLong(File::length).sum();
  }

  /** Stamps and sends {@code request} without waiting for its reply. */
  public CompletableFuture<Reply> send(Request.Builder request) {
    return connection.send(client.stampRequest(request).build());
  }

  /** Opens a further connection, and says {@code Hello}. */
  public SocketDriver openConnection() {
    SocketDriver driver = new SocketDriver(address);
    assertThat(driver.call(createHelloRequest(Frames.PROTOCOL_VERSION, TOKEN).build()).getStatus())
        .isEqualTo(Status.OK);
    return driver;
  }

  /** Stops the node if it runs, starts it with {@code changedSettings}, and registers it. */
  public void restart(String... changedSettings) {
    restartUnregistered(changedSettings);
    client.register();
  }

  public void restartUnregistered(String... changedSettings) {
    stop();
    try {
      settings.load(Reader.of(String.join("\n", changedSettings)));
      if (jvmOptions.isEmpty()) {
        StorageNode node = new StorageNode(NodeSettings.parse(settings));
        runningNode = node;
        connectTo(node.getAddress());
      } else {
        runningNode = new NodeProcess(directory, settings, jvmOptions);
        connectTo(getProcess().awaitAddress());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops the node abruptly, and keeps its data. */
  public void stop() {
    try (SocketDriver _ = connection) {
      runningNode.close();
      runningNode = () -> {};
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    stop();
    master.close();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static TestNode connectExternal(String property) {
    assumeTrue(System.getProperty(property) != null, "The test needs " + property);
    TestNode node = new TestNode(List.of());
    node.connectTo(System.getProperty(property));
    node.client.register();
    return node;
  }

  private void connectTo(String newAddress) {
    address = newAddress;
    connection = openConnection();
  }
}
