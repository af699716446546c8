package io.yardmaster.master.context;

import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.StorageClient;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything that the master uses of the outside world. The simulator supplies a virtual one.
 *
 * @param backgroundExecutor runs the work that is too long for {@code loop}, such as reports
 * @param random must be safe for every thread that calls the {@code MasterClient}
 */
public record MasterEnvironment(
    Settings settings,
    EventLoop loop,
    Executor backgroundExecutor,
    RandomGenerator random,
    MetadataStateMachine stateMachine,
    MetadataJournal<AppliedEntry> journal,
    StorageClient storageClient,
    PeerClient peerClient,
    PeerServer peerServer,
    MeterRegistry meterRegistry) {}
