package io.yardmaster.routineload;

import io.yardmaster.jobs.JobCodec;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.routineload.proto.JobDefinition;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads the routine loads among the journal's jobs. */
public final class RoutineLoads {
  public static final String KIND = "ROUTINE_LOAD";

  /**
   * With {@link #MAX_DEFINITION_BYTES}, a job then fits {@link Jobs#MAX_JOB_BYTES} at any offsets.
   */
  static final int MAX_PARTITION_COUNT = 4_000;

  static final int MAX_DEFINITION_BYTES = 64 << 10;

  private RoutineLoads() {}

  /** Returns them in the order of their ids. */
  public static Stream<Job> streamJobs(MetadataImage image) {
    return image.jobs().values().stream().filter(job -> job.getKind().equals(KIND));
  }

  public static JobDefinition decodeDefinition(Job job) {
    return JobCodec.decodeDefinition(job, JobDefinition.parser());
  }

  /** Returns the next offset to load, by partition. */
  public static SortedMap<Integer, Long> decodeOffsets(Job job) {
    SortedMap<Integer, Long> offsets = new TreeMap<>();
    job.getSourceOffsetsMap()
        .forEach((source, offset) -> offsets.put(Integer.valueOf(source), offset));
    return offsets;
  }

  /** Also finds the name of a dropped database. */
  public static String getDatabaseName(MetadataImage image, Job job) {
    Database database = image.catalog().databases().get(job.getDatabaseId());
    return database == null ? "" : database.name();
  }

  static String describeExcess(int partitionCount) {
    return "A job reads at most %d partitions, and the topic has %d. Divide them among jobs with kafka_partitions"
        .formatted(MAX_PARTITION_COUNT, partitionCount);
  }
}
