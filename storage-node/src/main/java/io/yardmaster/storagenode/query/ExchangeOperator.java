package io.yardmaster.storagenode.query;

import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Exchange.Source;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.RequestException;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one stream of each source fragment (Q4). From its first read on, every source has one page
 * in flight or waiting, and pages are consumed in the order in which they arrive.
 */
final class ExchangeOperator implements Operator {
  private static final long CANCELLATION_POLL_MILLIS = 100;

  private final List<DataType> types;
  private final Fragment fragment;
  private final PageFetcher fetcher;
  private final long clusterId;
  private final long localNodeId;
  private final Set<SourceStream> openStreams = new LinkedHashSet<>();
  private final PageQueue<SourceStream> arrivals;
  private Iterator<ColumnBatch> pageBatches = Collections.emptyIterator();
  private Iterator<Batch> decodedBatches = Collections.emptyIterator();
  private boolean started;

  ExchangeOperator(
      PlanNode.Exchange exchange,
      Fragment fragment,
      PageFetcher fetcher,
      long clusterId,
      long localNodeId) {
    this.fragment = fragment;
    this.fetcher = fetcher;
    this.clusterId = clusterId;
    this.localNodeId = localNodeId;
    types = exchange.getTypesList();
    arrivals = new PageQueue<>(fragment.getMemory().createReservation());
    exchange.getSourcesList().forEach(source -> openStreams.add(new SourceStream(source)));
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!started) {
      started = true;
      openStreams.forEach(SourceStream::requestNextPage);
    }
    while (!decodedBatches.hasNext()) {
      if (pageBatches.hasNext()) {
        decodedBatches = BatchCodec.decodeInChunks(pageBatches.next(), types);
      } else if (openStreams.isEmpty()) {
        return null;
      } else {
        fragment.checkNotEnded();
        PageQueue.Arrival<SourceStream> arrival = arrivals.pollPage(CANCELLATION_POLL_MILLIS);
        if (arrival != null) {
          arrival.source().acceptPage(arrival.page());
        }
      }
    }
    return decodedBatches.next();
  }

  /** A fragment that fails before its first read leaves the streams to a retry of it. */
  @Override
  public void close() {
    arrivals.close();
    if (started || fragment.isHealthy()) {
      openStreams.forEach(SourceStream::requestClose);
    }
    openStreams.clear();
  }

  private final class SourceStream {
    private final Source source;
    private long nextPageIndex;
    private long executionId;

    SourceStream(Source source) {
      this.source = source;
    }

    void requestNextPage() {
      FetchPageRequest fetch = createFetch().setPageIndex(nextPageIndex).build();
      arrivals.addWhenComplete(
          this,
          source.getNodeId() == localNodeId
              ? fetcher.fetchLocalPage(fetch)
              : fetcher.callNode(
                  source.getAddress(), createRequest(fetch), fragment::checkNotEnded));
    }

    /** If this is lost, the source ends at its timeout. */
    void requestClose() {
      FetchPageRequest close = createFetch().setClose(true).build();
      if (source.getNodeId() == localNodeId) {
        fetcher.closeLocalStream(close);
      } else {
        fetcher.callNode(source.getAddress(), createRequest(close), () -> {});
      }
    }

    void acceptPage(Page page) {
      if (page.getPageIndex() != nextPageIndex
          || (nextPageIndex > 0 && page.getExecutionId() != executionId)) {
        throw new RequestException(
            Status.SOURCE_UNAVAILABLE,
            "fragment_id=%d on node_id=%d sent page_index=%d of execution_id=%x, expected %d of %x"
                .formatted(
                    source.getFragmentId(),
                    source.getNodeId(),
                    page.getPageIndex(),
                    page.getExecutionId(),
                    nextPageIndex,
                    executionId));
      }
      executionId = page.getExecutionId();
      nextPageIndex++;
      pageBatches = page.getBatchesList().iterator();
      if (page.getLast()) {
        openStreams.remove(this);
      } else {
        requestNextPage();
      }
    }

    private FetchPageRequest.Builder createFetch() {
      return FetchPageRequest.newBuilder()
          .setQueryId(fragment.getId().queryId())
          .setFragmentId(source.getFragmentId())
          .setOutputIndex(source.getOutputIndex());
    }

    private Request createRequest(FetchPageRequest fetch) {
      return Request.newBuilder()
          .setClusterId(clusterId)
          .setNodeId(source.getNodeId())
          .setFetchPage(fetch)
          .build();
    }
  }
}
