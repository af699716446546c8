package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.entity.PeerId;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.proto.MemberRecord;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.UUID;

/** Creates and interprets {@link MemberRecord}s. */
public final class MemberRecords {
  private MemberRecords() {}

  public static MemberRecord.Builder createRecord() {
    return MemberRecord.newBuilder().setStorageId(UUID.randomUUID().toString());
  }

  /** Returns a peer index under which no earlier process has voted or acknowledged anything. */
  public static int createPeerIndex() {
    return new SecureRandom().nextInt(1, Integer.MAX_VALUE);
  }

  public static PeerId toPeerId(String address, int peerIndex) {
    return new PeerId(JRaftUtils.getPeerId(address).getEndpoint(), peerIndex);
  }

  public static Optional<MemberRole> parseRequestedRole(String requestedRole) {
    return requestedRole.isEmpty()
        ? Optional.empty()
        : Optional.of(MemberRole.valueOf(requestedRole));
  }
}
