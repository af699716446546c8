package io.yardmaster.consensus.storage;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Keeps the term and the vote in the member record; the library's own file has no checksum. */
final class TrackedMetaStorage implements RaftMetaStorage {
  private final DurableState state;
  private @Nullable NodeImpl node;

  TrackedMetaStorage(DurableState state) {
    this.state = state;
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    node = options.getNode();
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public long getTerm() {
    return state.getMember().getTerm();
  }

  @Override
  public PeerId getVotedFor() {
    return JRaftUtils.getPeerId(state.getMember().getVotedFor());
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(getTerm(), candidate);
  }

  /**
   * Also returns false, which ends the candidacy, when a recovering member votes for itself. The
   * transport cannot prevent that alone: a member that is replaying the time when it was the only
   * voter would win without sending a message.
   */
  @Override
  public boolean setTermAndVotedFor(long term, PeerId candidate) {
    NodeImpl ownNode = requireNonNull(node);
    try {
      state.updateMember(
          member ->
              member.setTerm(term).setVotedFor(candidate.isEmpty() ? "" : candidate.toString()));
    } catch (IOException e) {
      ownNode.onError(
          new RaftException(
              EnumOutter.ErrorType.ERROR_TYPE_META,
              RaftError.EIO,
              "Cannot store term=%d: %s",
              term,
              e));
      return false;
    }
    return !(state.isRecovering() && candidate.equals(ownNode.getServerId()));
  }
}
