package io.yardmaster.cluster;

import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.IdBlock;
import io.yardmaster.metadata.proto.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Hands out txn_ids from this process's block, and opens a new one when needed. Thread-safe. */
final class TxnIdAllocator {
  private final String ownAddress;
  private final MetadataView metadata;
  private final Function<Command, CompletableFuture<Outcome>> executeCommand;

  /** Identifies the block that this process opened; an earlier process's block is never used. */
  private long firstTxnId;

  private long nextTxnId;
  private CompletableFuture<?> blockRequest = CompletableFuture.completedFuture(true);

  TxnIdAllocator(
      String ownAddress,
      MetadataView metadata,
      Function<Command, CompletableFuture<Outcome>> executeCommand) {
    this.ownAddress = ownAddress;
    this.metadata = metadata;
    this.executeCommand = executeCommand;
  }

  synchronized CompletableFuture<Long> allocateTxnId() {
    IdBlock block = metadata.getImage().idBlocks().get(ownAddress);
    if (block != null && block.getFirstTxnId() == firstTxnId && nextTxnId < block.getEndTxnId()) {
      return CompletableFuture.completedFuture(nextTxnId++);
    }
    if (blockRequest.isDone()) {
      Command command =
          Command.newBuilder()
              .setOpenIdBlock(Command.OpenIdBlock.newBuilder().setCoordinatorAddress(ownAddress))
              .build();
      blockRequest =
          executeCommand.apply(command).thenAccept(outcome -> useBlock(outcome.getObjectId()));
    }
    return blockRequest.thenCompose(_ -> allocateTxnId());
  }

  private synchronized void useBlock(long blockFirstTxnId) {
    firstTxnId = blockFirstTxnId;
    nextTxnId = blockFirstTxnId;
  }
}
