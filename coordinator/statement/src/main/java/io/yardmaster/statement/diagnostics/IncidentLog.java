package io.yardmaster.statement.diagnostics;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.common.PrivateDirectories;
import io.yardmaster.statement.proto.Incident;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest incidents of one kind, in memory and in two files of bounded size. Each is one line of
 * Base64, so a torn write damages no other. Nothing is synced. Thread-safe, and never blocks.
 */
final class IncidentLog {
  private static final Logger logger = LoggerFactory.getLogger(IncidentLog.class);

  private final Path currentFile;
  private final Path previousFile;
  private final long maxFileBytes;
  private final Executor executor = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
  private final AtomicLong queuedBytes = new AtomicLong();

  // Confined to the executor.
  private List<Incident> previous = List.of();
  private List<Incident> current = new ArrayList<>();
  private long currentBytes;
  private boolean hasWarned;

  IncidentLog(Path file, long maxFileBytes) {
    this.currentFile = file;
    this.previousFile = file.resolveSibling(file.getFileName() + ".previous");
    this.maxFileBytes = maxFileBytes;
    executor.execute(this::loadFiles);
  }

  /** Discards {@code incident} if the disk is a whole file behind. */
  void addIncident(Incident incident) {
    if (queuedBytes.get() < maxFileBytes) {
      queuedBytes.addAndGet(incident.getSerializedSize());
      executor.execute(() -> storeIncident(incident));
    }
  }

  /** Returns the newest first, including all that were added before this call. */
  CompletableFuture<List<Incident>> listIncidents(Predicate<Incident> filter, int maxCount) {
    return CompletableFuture.supplyAsync(
        () ->
            Stream.concat(current.reversed().stream(), previous.reversed().stream())
                .filter(filter)
                .limit(maxCount)
                .toList(),
        executor);
  }

  private void storeIncident(Incident incident) {
    queuedBytes.addAndGet(-incident.getSerializedSize());
    String line = "\n" + Base64.getEncoder().encodeToString(incident.toByteArray());
    boolean isFull = currentBytes > 0 && currentBytes + line.length() > maxFileBytes;
    if (isFull) {
      previous = current;
      current = new ArrayList<>();
      currentBytes = 0;
    }
    current.add(incident);
    currentBytes += line.length();
    try {
      PrivateDirectories.createDirectories(requireNonNull(currentFile.getParent()));
      if (isFull) {
        Files.move(currentFile, previousFile, StandardCopyOption.REPLACE_EXISTING);
      }
      Files.writeString(currentFile, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      warnOnce(e);
    }
  }

  private void loadFiles() {
    previous = readFile(previousFile);
    current = readFile(currentFile);
    currentBytes = currentFile.toFile().length();
  }

  private List<Incident> readFile(Path file) {
    List<Incident> incidents = new ArrayList<>();
    try {
      if (Files.exists(file)) {
        Files.readAllLines(file, StandardCharsets.ISO_8859_1)
            .forEach(line -> parseLine(line).ifPresent(incidents::add));
      }
    } catch (IOException e) {
      warnOnce(e);
    }
    return incidents;
  }

  private static Optional<Incident> parseLine(String line) {
    try {
      return Optional.of(Incident.parseFrom(Base64.getDecoder().decode(line)))
          .filter(incident -> !incident.getId().isEmpty());
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private void warnOnce(IOException failure) {
    if (!hasWarned) {
      hasWarned = true;
      logger.warn("Cannot use {}, so its records will not survive a restart", currentFile, failure);
    }
  }
}
