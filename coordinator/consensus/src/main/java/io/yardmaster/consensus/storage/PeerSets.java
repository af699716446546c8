package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.Membership;
import io.yardmaster.consensus.proto.VoterSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Raft configuration, by peer id.
 *
 * @param previousVoters not empty only while a change needs a majority of both sets of voters
 */
public record PeerSets(List<PeerId> voters, List<PeerId> previousVoters, List<PeerId> observers) {
  static PeerSets ofVoters(List<String> peerIds) {
    return new PeerSets(parsePeerIds(peerIds), List.of(), List.of());
  }

  static PeerSets of(LogEntry entry) {
    return new PeerSets(
        copyPeerIds(entry.getPeers()),
        copyPeerIds(entry.getOldPeers()),
        copyPeerIds(entry.getLearners()));
  }

  static PeerSets of(SnapshotMeta meta) {
    return new PeerSets(
        parsePeerIds(meta.getPeersList()),
        parsePeerIds(meta.getOldPeersList()),
        parsePeerIds(meta.getLearnersList()));
  }

  public static String getAddress(PeerId peerId) {
    return peerId.getEndpoint().toString();
  }

  /** Returns the peer id under which {@code address} has {@code role}. */
  public Optional<PeerId> findPeer(String address, MemberRole role) {
    for (PeerId peer : getPeers(role)) {
      if (getAddress(peer).equals(address)) {
        return Optional.of(peer);
      }
    }
    return Optional.empty();
  }

  public List<PeerId> getPeers(MemberRole role) {
    return role == MemberRole.VOTER ? voters : observers;
  }

  public Membership toMembership() {
    return new Membership(
        voters.stream().map(PeerSets::getAddress).toList(),
        observers.stream().map(PeerSets::getAddress).toList());
  }

  VoterSet toVoterSet(long index) {
    return VoterSet.newBuilder()
        .setIndex(index)
        .addAllPeerIds(
            Stream.concat(voters.stream(), previousVoters.stream())
                .map(PeerId::toString)
                .distinct()
                .sorted()
                .toList())
        .build();
  }

  private static List<PeerId> parsePeerIds(List<String> peerIds) {
    return peerIds.stream().map(JRaftUtils::getPeerId).toList();
  }

  private static List<PeerId> copyPeerIds(@Nullable List<PeerId> peerIds) {
    return peerIds == null ? List.of() : List.copyOf(peerIds);
  }
}
