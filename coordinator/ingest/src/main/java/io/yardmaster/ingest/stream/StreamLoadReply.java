package io.yardmaster.ingest.stream;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.google.common.base.CaseFormat;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.LoadPhase;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.proto.TransactionState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The end of one Stream Load.
 *
 * @param byteCount the bytes read, after decompression
 */
public record StreamLoadReply(
    String label,
    String comment,
    boolean twoPhase,
    Outcome outcome,
    RowReport rows,
    long byteCount,
    Timing timing) {
  private static final JsonFactory JSON = new JsonFactory();

  /** Doris's layout, because shell scripts search a reply for {@code "Status": "Success"}. */
  private static final DefaultPrettyPrinter PRINTER =
      new DefaultPrettyPrinter(
              Separators.createDefaultInstance()
                  .withObjectFieldValueSpacing(Separators.Spacing.AFTER))
          .withObjectIndenter(new DefaultIndenter("    ", "\n"));

  /** After these the same request can succeed, so the client should send it again. */
  private static final ImmutableSet<ErrorCode> RETRYABLE_CODES =
      Sets.immutableEnumSet(
          ErrorCode.OVERLOADED,
          ErrorCode.TIMEOUT,
          ErrorCode.UNAVAILABLE,
          ErrorCode.REPLICA_UNAVAILABLE,
          ErrorCode.TRANSACTION_ABORTED,
          ErrorCode.CONFLICT,
          ErrorCode.OUTCOME_UNKNOWN);

  private static final ImmutableMap<LoadPhase, String> PHASE_FIELDS =
      Maps.toMap(
          EnumSet.allOf(LoadPhase.class),
          phase -> CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, phase + "_TIME_US"));

  /** Either a result or a failure. */
  public sealed interface Outcome {}

  record Finished(LoadResult result) implements Outcome {}

  record Failed(YardmasterException failure) implements Outcome {}

  /** The time before the first byte was read, while rows were read, and after the last one. */
  public record Timing(long beginMillis, long readMillis, long commitMillis) {}

  /** Returns whether the load may or may not take effect, which is an HTTP 503 (S5). */
  public boolean isOutcomeUnknown() {
    return findFailure(ErrorCode.OUTCOME_UNKNOWN).isPresent();
  }

  public Optional<YardmasterException> findFailure(ErrorCode code) {
    return findFailure().filter(failure -> failure.getCode() == code);
  }

  public Optional<YardmasterException> findFailure() {
    return outcome instanceof Failed(YardmasterException failure)
        ? Optional.of(failure)
        : Optional.empty();
  }

  /** Returns whether this request's own rows were committed or pre-committed. */
  private boolean isLoaded() {
    return outcome instanceof Finished(LoadResult result) && !result.duplicate();
  }

  public boolean isRetryable() {
    return outcome instanceof Failed(YardmasterException failure)
        && RETRYABLE_CODES.contains(failure.getCode());
  }

  /** For a repeated request, whose label only one of its own earlier attempts can have taken. */
  public StreamLoadReply withDuplicateAsSuccess() {
    return outcome instanceof Finished(LoadResult result)
        ? new StreamLoadReply(
            label,
            comment,
            twoPhase,
            new Finished(new LoadResult(result.txnId(), result.state(), /* duplicate= */ false)),
            rows,
            byteCount,
            timing)
        : this;
  }

  /** Returns Doris's reply, and adds the phases' times, or ErrorCode and Retryable. */
  public byte[] toJson(@Nullable String errorUrl) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(640);
    try (JsonGenerator json =
        JSON.createGenerator(output).setPrettyPrinter(PRINTER.createInstance())) {
      json.writeStartObject();
      json.writeNumberField(
          "TxnId", outcome instanceof Finished(LoadResult result) ? result.txnId() : -1);
      json.writeStringField("Label", label);
      json.writeStringField("Comment", comment);
      json.writeStringField("TwoPhaseCommit", String.valueOf(twoPhase));
      writeStatus(json);
      writeStatistics(json);
      if (errorUrl != null) {
        json.writeStringField("ErrorURL", errorUrl);
      }
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private void writeStatus(JsonGenerator json) throws IOException {
    switch (outcome) {
      case Failed(YardmasterException failure) -> {
        json.writeStringField("Status", isOutcomeUnknown() ? "Unknown" : "Fail");
        json.writeStringField(
            "Message",
            failure.getMessage() + (isOutcomeUnknown() ? ". Retry with the same label." : ""));
        json.writeStringField("ErrorCode", failure.getCode().name());
        json.writeBooleanField("Retryable", isRetryable());
      }
      case Finished(LoadResult result) when result.duplicate() -> {
        json.writeStringField("Status", "Label Already Exists");
        json.writeStringField(
            "ExistingJobStatus",
            switch (result.state()) {
              case VISIBLE -> "FINISHED";
              case PRECOMMITTED -> "PRECOMMITTED";
              default -> "RUNNING";
            });
        // SeaTunnel, and Flink connectors up to 1.4.0, find the txn_id only after this prefix.
        json.writeStringField(
            "Message", "errCode = 2, detailMessage = " + result.describeDuplicate(label));
      }
      case Finished(LoadResult result) when result.state() == TransactionState.COMMITTED -> {
        json.writeStringField("Status", "Publish Timeout");
        json.writeStringField("Message", "The load is committed and will become visible.");
      }
      case Finished _ -> {
        json.writeStringField("Status", "Success");
        json.writeStringField("Message", "OK");
      }
    }
  }

  private void writeStatistics(JsonGenerator json) throws IOException {
    json.writeNumberField("NumberTotalRows", rows.getTotalCount());
    json.writeNumberField("NumberLoadedRows", isLoaded() ? rows.getValidCount() : 0);
    json.writeNumberField("NumberFilteredRows", rows.getFilteredCount());
    json.writeNumberField("NumberUnselectedRows", rows.getUnselectedCount());
    json.writeNumberField("LoadBytes", byteCount);
    json.writeNumberField(
        "LoadTimeMs", timing.beginMillis() + timing.readMillis() + timing.commitMillis());
    // A txn_id is leased in advance. Receiving, parsing and routing the rows are one step.
    json.writeNumberField("BeginTxnTimeMs", 0);
    json.writeNumberField("StreamLoadPutTimeMs", timing.beginMillis());
    json.writeNumberField("ReadDataTimeMs", timing.readMillis());
    json.writeNumberField("WriteDataTimeMs", timing.readMillis());
    json.writeNumberField("ReceiveDataTimeMs", timing.readMillis());
    json.writeNumberField("CommitAndPublishTimeMs", timing.commitMillis());
    if (outcome instanceof Finished(LoadResult result)) {
      for (Map.Entry<LoadPhase, String> field : PHASE_FIELDS.entrySet()) {
        json.writeNumberField(
            field.getValue(),
            TimeUnit.NANOSECONDS.toMicros(result.times().getNanos(field.getKey())));
      }
    }
  }
}
