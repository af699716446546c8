package io.yardmaster.resultcache.store;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The states that answer a query for one partition. None of the futures fails, and an empty one
 * means that the partition must be looked up again or scanned.
 *
 * @param awaitsBuild whether a state waits for a build, and not only for deltas
 */
public record CacheRead(
    int candidateIndex,
    List<CompletableFuture<Optional<EntryState>>> states,
    boolean awaitsBuild) {}
