package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.proto.JournalIdentity;
import io.yardmaster.consensus.proto.SnapshotManifest;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One snapshot directory: the state machine's files, a manifest with their checksums, and the Raft
 * library's file table. The library neither checksums nor fsyncs a state machine's files.
 */
public record SnapshotDirectory(Path directory) {
  private static final String MANIFEST_NAME = "manifest";

  /** Returns the directory of the state machine's files, and creates it if there are none. */
  public Path createStateDirectory() throws IOException {
    return Files.createDirectories(directory.resolve("state"));
  }

  /**
   * Makes the state machine's files durable, writes the manifest, and returns the library's file
   * table.
   *
   * <p>A hard link to a file of {@code previous} keeps its checksum. That saves reading most of the
   * label index, and does not certify a file that has been damaged since. Any other file must pass
   * the checks of {@code stateMachine}, after its checksum has been computed.
   */
  public Map<String, LocalFileMeta> sealFiles(
      SnapshotMeta meta,
      Optional<JournalIdentity> identity,
      SnapshotDirectory previous,
      JournalStateMachine<?> stateMachine)
      throws IOException {
    return sealVerifiedFiles(meta, identity, previous, path -> verifyContent(path, stateMachine));
  }

  /** Throws if the content of a file is damaged. */
  @FunctionalInterface
  public interface FileVerifier {
    void verifyFile(Path file) throws IOException;
  }

  /** Like {@link #sealFiles}, with {@code verifier} checking each new file. */
  public Map<String, LocalFileMeta> sealVerifiedFiles(
      SnapshotMeta meta,
      Optional<JournalIdentity> identity,
      SnapshotDirectory previous,
      FileVerifier verifier)
      throws IOException {
    Map<String, Integer> previousChecksums = previous.readChecksumsIfIntact();
    SnapshotManifest.Builder builder =
        SnapshotManifest.newBuilder().setSnapshotMeta(meta.toByteString());
    identity.ifPresent(builder::setJournalIdentity);
    try (Stream<Path> paths = Files.walk(createStateDirectory())) {
      for (Path path : paths.toList()) {
        if (Files.isRegularFile(path)) {
          String name = directory.relativize(path).toString();
          Integer previousChecksum = previousChecksums.get(name);
          if (previousChecksum != null && previous.hasLink(name, path)) {
            builder.putChecksums(name, previousChecksum);
          } else {
            builder.putChecksums(name, computeChecksum(path));
            verifier.verifyFile(path);
          }
        }
      }
    }
    syncFiles();
    SnapshotManifest manifest = builder.build();
    ChecksummedFiles.writeMessage(directory.resolve(MANIFEST_NAME), manifest);
    return createFileTable(manifest);
  }

  /** The manifest has no checksum in the table, so every copy fetches it. */
  private static Map<String, LocalFileMeta> createFileTable(SnapshotManifest manifest) {
    return Maps.toMap(
        listFileNames(manifest),
        name ->
            name.equals(MANIFEST_NAME)
                ? LocalFileMeta.getDefaultInstance()
                : createFileMeta(manifest.getChecksumsOrThrow(name)));
  }

  /** Makes every file and subdirectory durable. */
  public void syncFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Utils.fsync(path.toFile());
      }
    }
  }

  /** Reads every file, and throws {@link DamagedFileException} if one is not as it was written. */
  @CanIgnoreReturnValue
  public SnapshotMeta verifyFiles() throws IOException {
    return verifyFilesExcept(Set.of());
  }

  SnapshotMeta verifyFilesExcept(Set<String> skippedNames) throws IOException {
    SnapshotManifest manifest = readManifest();
    for (String name : Sets.difference(manifest.getChecksumsMap().keySet(), skippedNames)) {
      verifyFile(manifest, name);
    }
    SnapshotMeta meta = SnapshotMeta.parseFrom(manifest.getSnapshotMeta());
    Path tableFile = directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
    LocalSnapshotPbMeta table = readFileTable(tableFile);
    Set<String> listedNames =
        table.getFilesList().stream().map(file -> file.getName()).collect(Collectors.toSet());
    Map<String, LocalFileMeta> expectedTable = createFileTable(manifest);
    // An earlier release listed no checksums.
    if (!table.getMeta().equals(meta)
        || !listedNames.equals(expectedTable.keySet())
        || table.getFilesList().stream()
            .anyMatch(
                file ->
                    file.getMeta().getSerializedSize() > 0
                        && !file.getMeta().equals(expectedTable.get(file.getName())))) {
      throw new DamagedFileException(tableFile, "it differs from the manifest");
    }
    return meta;
  }

  /** Finds damage that predates the manifest, which an earlier release did not look for. */
  public void verifyContents(JournalStateMachine<?> stateMachine) throws IOException {
    for (String name : listStateFileNames()) {
      verifyContent(directory.resolve(name), stateMachine);
    }
  }

  private static void verifyContent(Path file, JournalStateMachine<?> stateMachine)
      throws IOException {
    Optional<String> damage = stateMachine.findDamage(file);
    if (damage.isPresent()) {
      throw new DamagedFileException(file, damage.get());
    }
  }

  public Optional<JournalIdentity> readIdentity() throws IOException {
    return Optional.of(readManifest())
        .filter(SnapshotManifest::hasJournalIdentity)
        .map(SnapshotManifest::getJournalIdentity);
  }

  Set<String> listStateFileNames() throws IOException {
    return readManifest().getChecksumsMap().keySet();
  }

  void verifyFileIfListed(String name) throws IOException {
    SnapshotManifest manifest = readManifest();
    if (manifest.containsChecksums(name)) {
      verifyFile(manifest, name);
    }
  }

  private void verifyFile(SnapshotManifest manifest, String name) throws IOException {
    Path file = directory.resolve(name);
    if (Files.notExists(file) || computeChecksum(file) != manifest.getChecksumsOrThrow(name)) {
      throw new DamagedFileException(file, "it is missing or fails its checksum");
    }
  }

  /**
   * The library's reader allocates whatever a damaged length says, so the lengths are checked here.
   */
  private static LocalSnapshotPbMeta readFileTable(Path file) throws IOException {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(Files.readAllBytes(file));
      ByteString typeName = ByteString.copyFrom(buffer, buffer.getInt());
      if (!typeName.toStringUtf8().equals(LocalSnapshotPbMeta.getDescriptor().getFullName())
          || buffer.getInt() != buffer.remaining()) {
        throw new DamagedFileException(file, "malformed header");
      }
      return LocalSnapshotPbMeta.parseFrom(buffer);
    } catch (NoSuchFileException
        | InvalidProtocolBufferException
        | BufferUnderflowException
        | IndexOutOfBoundsException e) {
      throw new DamagedFileException(file, e.toString(), e);
    }
  }

  private SnapshotManifest readManifest() throws IOException {
    return ChecksummedFiles.readMessage(
        directory.resolve(MANIFEST_NAME), SnapshotManifest.parser());
  }

  private Map<String, Integer> readChecksumsIfIntact() throws IOException {
    try {
      return readManifest().getChecksumsMap();
    } catch (DamagedFileException e) {
      return Map.of();
    }
  }

  private boolean hasLink(String name, Path file) throws IOException {
    Path ownFile = directory.resolve(name);
    return Files.exists(ownFile) && Files.isSameFile(ownFile, file);
  }

  private static Set<String> listFileNames(SnapshotManifest manifest) {
    return Sets.union(manifest.getChecksumsMap().keySet(), Set.of(MANIFEST_NAME));
  }

  static LocalFileMeta createFileMeta(int checksum) {
    return LocalFileMeta.newBuilder().setChecksum(Integer.toHexString(checksum)).build();
  }

  static int computeChecksum(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.crc32c()).asInt();
  }
}
