package io.yardmaster.resultcache.disk;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ClusterState;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What a {@link DiskCache} needs beside the dependencies of the result cache.
 *
 * @param release the files of any other are deleted
 * @param executor has one thread, which may block
 * @param readBarrier completes once the newest image has all acknowledged changes
 */
public record DiskContext(
    Path directory,
    String release,
    Executor executor,
    Supplier<CompletableFuture<MetadataImage>> readBarrier) {

  /** A larger logged delta is a gap. */
  static final long MAX_DELTA_BYTES = 64 << 20;

  /** Raise it when the meaning of a file changes within one release. */
  private static final int FORMAT_VERSION = 2;

  /**
   * Within one origin, a version of a partition always has the same contents. Each adoption and
   * each forced recovery starts a new one.
   */
  ByteString computeOrigin(MetadataImage image) {
    ClusterState cluster = image.cluster();
    ClusterState identity =
        ClusterState.newBuilder()
            .setClusterId(cluster.getClusterId())
            .setEpochOffset(cluster.getEpochOffset())
            .setFirstId(cluster.getFirstId())
            .setFirstTxnId(cluster.getFirstTxnId())
            .setManifestDigest(cluster.getManifestDigest())
            .addAllSkippedIds(cluster.getSkippedIdsList())
            .build();
    return ByteString.copyFrom(
        Hashing.sha256()
            .newHasher()
            .putInt(FORMAT_VERSION)
            .putBytes(identity.toByteArray())
            .putString(release, StandardCharsets.UTF_8)
            .hash()
            .asBytes());
  }
}
