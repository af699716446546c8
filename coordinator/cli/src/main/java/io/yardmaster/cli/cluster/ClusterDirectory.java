package io.yardmaster.cli.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.yardmaster.common.PrivateDirectories;
import io.yardmaster.consensus.raft.JournalAdministration;
import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The files that describe a local cluster: {@code cluster.json} with its specification, and one
 * configuration file per member under {@code conf/}, which users may edit.
 */
public record ClusterDirectory(Path path, ClusterSpec spec) {
  private static final String MANIFEST_NAME = "cluster.json";
  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private record Manifest(int formatVersion, ClusterSpec spec) {}

  public static boolean containsCluster(Path path) {
    return Files.exists(path.resolve(MANIFEST_NAME));
  }

  /** Writes the files of a new cluster and bootstraps the journals of its voters. */
  public static ClusterDirectory create(Path path, ClusterSpec spec) {
    try {
      ClusterDirectory directory =
          new ClusterDirectory(Files.createDirectories(path).toRealPath(), spec);
      for (Path entry : directory.listOwnedPaths()) {
        if (Files.exists(entry)) {
          throw new ClusterException(
              "Cannot create a cluster in %s: %s already exists".formatted(path, entry));
        }
      }
      directory.writeInitialFiles();
      return directory;
    } catch (IOException e) {
      throw new ClusterException("Cannot create a cluster in " + path, e);
    }
  }

  public static ClusterDirectory open(Path path) {
    if (!containsCluster(path)) {
      throw new ClusterException(
          "%s contains no cluster: %s is missing".formatted(path, MANIFEST_NAME));
    }
    try {
      Manifest manifest = JSON.readValue(path.resolve(MANIFEST_NAME).toFile(), Manifest.class);
      if (manifest.formatVersion() != FORMAT_VERSION) {
        throw new ClusterException(
            "Cannot open %s: format_version=%d, expected %d"
                .formatted(path, manifest.formatVersion(), FORMAT_VERSION));
      }
      return new ClusterDirectory(path.toRealPath(), manifest.spec());
    } catch (IOException e) {
      throw new ClusterException("Cannot read " + path.resolve(MANIFEST_NAME), e);
    }
  }

  public List<Member> listMembers(MemberKind kind) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> getMember(kind, index))
        .takeWhile(member -> Files.exists(member.configFile()))
        .toList();
  }

  /** Writes the configuration of one more member, which the cluster does not know yet. */
  public Member addMember(MemberKind kind, Map<String, String> additionalSettings) {
    return configureMember(getMember(kind, listMembers(kind).size()), additionalSettings);
  }

  public void deleteAllButLogs() {
    listOwnedPaths().forEach(Directories::deleteTree);
  }

  private List<Path> listOwnedPaths() {
    List<Path> paths =
        new ArrayList<>(Stream.of(MANIFEST_NAME, "conf", "lib", "run").map(path::resolve).toList());
    for (MemberKind kind : MemberKind.values()) {
      int count = Math.max(spec.getGroup(kind).count(), listMembers(kind).size());
      IntStream.range(0, count).forEach(index -> paths.add(getMember(kind, index).dataDirectory()));
    }
    return paths;
  }

  private void writeInitialFiles() throws IOException {
    for (String name : List.of("conf", "logs", "run")) {
      PrivateDirectories.createDirectories(path.resolve(name));
    }
    for (int index = 0; index < spec.coordinators().count(); index++) {
      Member voter = configureMember(getMember(MemberKind.COORDINATOR, index), Map.of());
      JournalAdministration.bootstrap(voter.dataDirectory(), listInitialVoters());
    }
    for (int index = 0; index < spec.observerCount(); index++) {
      addMember(MemberKind.COORDINATOR, Map.of("observer", "true"));
    }
    for (int index = 0; index < spec.nodes().count(); index++) {
      configureMember(getMember(MemberKind.STORAGE_NODE, index), Map.of());
    }
    Directories.writeDurably(
        path.resolve(MANIFEST_NAME),
        JSON.writerWithDefaultPrettyPrinter()
            .writeValueAsString(new Manifest(FORMAT_VERSION, spec)));
    Directories.syncPath(path);
  }

  private Member configureMember(Member member, Map<String, String> additionalSettings) {
    Properties settings = new Properties();
    // Members run in the cluster directory, so a relative path stays valid when it is moved.
    settings.setProperty("data_directory", member.name());
    switch (member.kind()) {
      case COORDINATOR -> {
        settings.setProperty("name", member.name());
        if (spec.zoneCount() > 0) {
          settings.setProperty("zone", spec.getZone(member));
        }
        settings.setProperty("rpc_address", member.address());
        if (!member.address().equals(member.listenAddress())) {
          settings.setProperty("rpc_listen_address", member.listenAddress());
        }
        settings.setProperty("mysql_address", member.client().mysqlAddress());
        settings.setProperty("http_address", member.client().httpAddress());
        settings.setProperty("peers", String.join(",", listInitialVoters()));
        settings.putAll(MemberCommands.getNodeHeapLimits(spec).getCoordinatorSettings());
      }
      case STORAGE_NODE -> settings.setProperty("listen_address", member.listenAddress());
    }
    spec.getGroup(member.kind()).settings().forEach(settings::setProperty);
    additionalSettings.forEach(settings::setProperty);
    try (Writer writer = new StringWriter()) {
      settings.store(writer, "Read at every start of " + member.name());
      Directories.syncPath(PrivateDirectories.createDirectories(member.dataDirectory()));
      Directories.writeDurably(member.configFile(), writer.toString());
    } catch (IOException e) {
      throw new ClusterException("Cannot write " + member.configFile(), e);
    }
    return member;
  }

  private List<String> listInitialVoters() {
    return IntStream.range(0, spec.coordinators().count())
        .mapToObj(index -> getMember(MemberKind.COORDINATOR, index).address())
        .toList();
  }

  private Member getMember(MemberKind kind, int index) {
    return new Member(kind, index, path, spec.ports());
  }
}
