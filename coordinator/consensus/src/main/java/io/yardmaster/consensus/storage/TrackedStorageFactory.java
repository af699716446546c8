package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import java.nio.file.Path;

/** Gives the Raft library storage that reports to one {@link DurableState}. */
public final class TrackedStorageFactory extends DefaultJRaftServiceFactory {
  private final DurableState state;

  public TrackedStorageFactory(DurableState state) {
    this.state = state;
  }

  @Override
  public LogStorage createLogStorage(String path, RaftOptions options) {
    return new TrackedLogStorage(path, options, state);
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String path, RaftOptions options) {
    return new TrackedMetaStorage(state);
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return new ResumableSnapshotStorage(
        Path.of(options.getSnapshotUri()), options.getRaftOptions());
  }
}
