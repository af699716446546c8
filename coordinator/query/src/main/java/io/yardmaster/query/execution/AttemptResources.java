package io.yardmaster.query.execution;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.operator.LocalOperatorFactory;
import java.util.ArrayList;
import java.util.List;

/** Creates what the operators of one attempt need, and releases their memory at its end. */
final class AttemptResources {
  private final ExecutionServices services;
  private final QueryContext query;
  private final MemoryPool memory;
  private final LocalOperatorFactory operatorFactory;
  private final List<MemoryReservation> reservations = new ArrayList<>();
  private long streamingBytes;

  AttemptResources(ExecutionServices services, QueryContext query) {
    this.services = services;
    this.query = query;
    this.memory = services.memory().createQueryPool();
    this.operatorFactory =
        new LocalOperatorFactory(services.compiler(), query.control()::checkRunning);
  }

  QueryControl getControl() {
    return query.control();
  }

  ExpressionCompiler getCompiler() {
    return services.compiler();
  }

  LocalOperatorFactory getOperatorFactory() {
    return operatorFactory;
  }

  StageOutput startStage(Stage stage) {
    return services.dispatcher().startStage(stage, query.dispatch());
  }

  Operator createReader(StageOutput output, List<DataType> types) {
    return new StageReader(output, types, query.control(), createReservation());
  }

  MemoryReservation createReservation() {
    reservations.add(memory.createReservation());
    return reservations.getLast();
  }

  void checkMemoryUsage() {
    query.memoryAdmission().checkUsage(memory.getReservedBytes());
  }

  /**
   * Declares that the memory stays reserved while the client reads, or throws {@code OVERLOADED}.
   */
  void beginStreaming() {
    long byteCount = memory.getReservedBytes();
    while (true) {
      try {
        services.memory().beginStreaming(query.user(), byteCount);
        streamingBytes = byteCount;
        return;
      } catch (YardmasterException refusal) {
        if (!query.memoryAdmission().holdsSlot()) {
          throw refusal;
        }
        // The client of the slot's previous holder may still be reading.
        query.memoryAdmission().awaitRetry(refusal);
      }
    }
  }

  void releaseMemory() {
    reservations.forEach(MemoryReservation::release);
    if (streamingBytes > 0) {
      services.memory().endStreaming(query.user(), streamingBytes);
      streamingBytes = 0;
    }
  }
}
