package io.yardmaster.consensus.raft;

import io.yardmaster.common.Settings;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;

/** What a member is built from. */
record JournalContext(
    Settings settings,
    String ownAddress,
    JournalDirectory directory,
    JournalStateMachine<?> stateMachine,
    PeerClient client,
    PeerServer server,
    JournalMetrics metrics,
    ConfirmationState confirmation,
    EventLoopProbe masterLoop) {}
