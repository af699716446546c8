package io.yardmaster.adoption.manifest;

import static io.yardmaster.adoption.manifest.ManifestFormat.checkId;
import static io.yardmaster.adoption.manifest.ManifestFormat.getReferenced;
import static io.yardmaster.statement.support.Errors.checkValid;

import com.google.common.base.Enums;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.adoption.manifest.ManifestLine.JobLine;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.StreamState;
import java.util.Base64;
import java.util.TreeMap;

/**
 * Converts jobs to manifest lines and back. A line has no runner, since the coordinators change.
 */
final class JobCodec {
  private JobCodec() {}

  static JobLine encodeJob(Job job) {
    return new JobLine(
        job.getId(),
        job.getKind(),
        job.getName(),
        job.getDatabaseId(),
        job.getTableId(),
        job.getState().name(),
        job.getStep(),
        Base64.getEncoder().encodeToString(job.getDefinition().toByteArray()),
        Base64.getEncoder().encodeToString(job.getProgress().toByteArray()),
        job.getMessage(),
        new TreeMap<>(job.getSourceOffsetsMap()),
        job.getIsStream(),
        Base64.getEncoder().encodeToString(job.getStreamState().toByteArray()),
        job.getCreateTimeMillis(),
        job.getUpdateTimeMillis());
  }

  static Job decodeJob(JobLine line, Catalog catalog) {
    if (line.databaseId() != 0) {
      getReferenced(catalog.databases(), "database_id", line.databaseId());
    }
    checkValid(
        line.tableId() == 0
            || getReferenced(catalog.tables(), "table_id", line.tableId()).databaseId()
                == line.databaseId(),
        "table_id=%d is not in database_id=%d",
        line.tableId(),
        line.databaseId());
    Job.State state = Enums.getIfPresent(Job.State.class, line.state()).or(Job.State.UNRECOGNIZED);
    checkValid(
        !line.kind().isEmpty() && state != Job.State.UNRECOGNIZED,
        "Invalid kind='%s' or state='%s' of a job",
        line.kind(),
        line.state());
    Job job =
        Job.newBuilder()
            .setId(checkId("id", line.id()))
            .setKind(line.kind())
            .setName(line.name())
            .setDatabaseId(line.databaseId())
            .setTableId(line.tableId())
            .setState(state)
            .setStep(checkId("step", line.step()))
            .setDefinition(ByteString.copyFrom(Base64.getDecoder().decode(line.definition())))
            .setProgress(ByteString.copyFrom(Base64.getDecoder().decode(line.progress())))
            .setMessage(line.message())
            .putAllSourceOffsets(line.sourceOffsets())
            .setCreateTimeMillis(line.createTimeMillis())
            .setUpdateTimeMillis(line.updateTimeMillis())
            .build();
    if (line.stream()) {
      job = job.toBuilder().setIsStream(true).setStreamState(decodeStreamState(line)).build();
    }
    checkValid(
        job.getSerializedSize() <= Jobs.MAX_JOB_BYTES,
        "Job id=%d exceeds %d bytes",
        job.getId(),
        Jobs.MAX_JOB_BYTES);
    return job;
  }

  private static StreamState decodeStreamState(JobLine line) {
    try {
      return StreamState.parseFrom(Base64.getDecoder().decode(line.streamState()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Invalid stream_state of job id=" + line.id(), e);
    }
  }
}
