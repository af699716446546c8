package io.yardmaster.consensus.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.proto.JournalDescriptor;
import io.yardmaster.consensus.proto.RaftReply;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.JournalIdentities;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps the requests and replies of another journal's members from the library. Thread-safe. */
record IdentityCheck(DurableState state) {
  /** A field that none of the library's requests has, and that an earlier release ignores. */
  private static final int DESCRIPTOR_FIELD_NUMBER = 1000;

  @SuppressWarnings("unchecked") // A message's builder builds the same type.
  <Q extends Message> Q addDescriptor(Q request) {
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(state.describeJournal().toByteString())
            .build();
    return (Q)
        request.toBuilder()
            .setUnknownFields(
                UnknownFieldSet.newBuilder().addField(DESCRIPTOR_FIELD_NUMBER, field).build())
            .build();
  }

  void checkRequest(Message request) {
    checkPeer(findDescriptor(request).orElse(null));
  }

  static Optional<JournalDescriptor> findDescriptor(Message request) {
    List<ByteString> values =
        request.getUnknownFields().getField(DESCRIPTOR_FIELD_NUMBER).getLengthDelimitedList();
    try {
      return values.isEmpty()
          ? Optional.empty()
          : Optional.of(JournalDescriptor.parseFrom(values.getFirst()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  void checkReply(RaftReply reply) {
    checkPeer(reply.hasJournal() ? reply.getJournal() : null);
  }

  /** A release that sends no descriptor cannot read a journal that has an identity. */
  private void checkPeer(@Nullable JournalDescriptor peer) {
    JournalDescriptor own = state.describeJournal();
    if (peer == null ? own.getIdentityCommitted() : JournalIdentities.areInConflict(own, peer)) {
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "The coordinators hold different journals: journalId='%s' and journalId='%s'"
              .formatted(
                  own.getIdentity().getId(), peer == null ? "" : peer.getIdentity().getId()));
    }
  }
}
