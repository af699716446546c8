package io.yardmaster.adoption.manifest;

import static io.yardmaster.statement.support.Errors.checkValid;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.protobuf.ByteString;
import io.yardmaster.adoption.manifest.ManifestLine.EndLine;
import io.yardmaster.adoption.manifest.ManifestLine.HeaderLine;
import io.yardmaster.adoption.manifest.ManifestLine.LabelLine;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ExportedLabel;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Reads and validates a manifest in one pass: its image, and then its labels, which it streams. */
public final class ManifestReader implements Closeable {
  private static final int LABELS_PER_BATCH = 10_000;
  private static final int MAX_LABEL_LENGTH = 128;

  private final Path file;
  private final HashingInputStream input;
  private final MappingIterator<ManifestLine> lines;
  private ManifestLine currentLine = new EndLine();
  private int lineNumber = 1;
  private MetadataImage image = MetadataImage.EMPTY;

  public ManifestReader(Path file) throws IOException {
    checkValid(Files.isRegularFile(file), "The manifest %s is not a regular file", file);
    this.file = file;
    input = new HashingInputStream(Hashing.sha256(), Files.newInputStream(file));
    lines =
        ManifestFormat.JSON.readValues(
            ManifestFormat.JSON.createParser(new InputStreamReader(input, UTF_8.newDecoder())),
            ManifestLine.class);
  }

  /** Reads the lines before the labels. Call it once, and first. */
  public MetadataImage readImage() {
    image = addLocationToErrors(this::decodeImage);
    return image;
  }

  /** Replaces {@link #readImage}. Returns nothing unless the file starts with a header line. */
  public Optional<ManifestOrigin> findOrigin() throws IOException {
    try {
      return lines.hasNextValue() && lines.nextValue() instanceof HeaderLine header
          ? Optional.of(
              new ManifestOrigin(
                  header.formatVersion(),
                  header.clusterId(),
                  header.epoch(),
                  header.journalIndex()))
          : Optional.empty();
    } catch (JsonProcessingException | CharacterCodingException _) {
      return Optional.empty();
    }
  }

  /** Replaces {@link #readImage} in a second pass over the file. */
  public void skipImage(MetadataImage knownImage) {
    image =
        addLocationToErrors(
            () -> {
              do {
                readLine();
              } while (isImageLine());
              return knownImage;
            });
  }

  /** Returns the labels in batches, which are read on demand. */
  public Stream<List<ExportedLabel>> streamLabelBatches() {
    return Stream.iterate(
        addLocationToErrors(this::decodeLabels),
        labels -> !labels.isEmpty(),
        _ -> addLocationToErrors(this::decodeLabels));
  }

  /** Skips to the end of the file, and returns its SHA-256 hash. Call it once, and last. */
  public ByteString readDigest() throws IOException {
    input.transferTo(OutputStream.nullOutputStream());
    return ByteString.copyFrom(input.hash().asBytes());
  }

  @Override
  public void close() throws IOException {
    try (input) {
      lines.close();
    }
  }

  private MetadataImage decodeImage() throws IOException {
    readLine();
    checkValid(currentLine instanceof HeaderLine, "Expected a header line");
    ManifestDecoder decoder = new ManifestDecoder((HeaderLine) currentLine);
    for (readLine(); isImageLine(); readLine()) {
      decoder.addLine(currentLine);
    }
    return decoder.toImage();
  }

  private List<ExportedLabel> decodeLabels() throws IOException {
    List<ExportedLabel> labels = new ArrayList<>();
    Set<Long> unfinishedTxnIds = new HashSet<>(image.unfinishedTransactions().keySet());
    image
        .unfinishedTransactions()
        .values()
        .forEach(transaction -> unfinishedTxnIds.addAll(transaction.getPrecommitTxnIdsList()));
    while (labels.size() < LABELS_PER_BATCH && currentLine instanceof LabelLine line) {
      labels.add(decodeLabel(line, unfinishedTxnIds));
      readLine();
    }
    if (labels.isEmpty()) {
      checkValid(
          currentLine instanceof EndLine && !lines.hasNextValue(),
          "Expected the labels, and then one end line, to come last");
    }
    return labels;
  }

  private ExportedLabel decodeLabel(LabelLine line, Set<Long> unfinishedTxnIds) {
    ManifestFormat.getReferenced(image.catalog().databases(), "database_id", line.databaseId());
    checkValid(
        !line.label().isEmpty() && line.label().length() <= MAX_LABEL_LENGTH,
        "Invalid label: expected 1 to %d characters",
        MAX_LABEL_LENGTH);
    long nextTxnId = image.cluster().getNextTxnId();
    checkValid(
        line.txnId() < nextTxnId, "txn_id=%d is not below next_txn_id=%d", line.txnId(), nextTxnId);
    return ExportedLabel.newBuilder()
        .setPossiblyRemoved(line.possiblyRemoved())
        .addAllReplacedTableIds(line.replacedTableIds())
        .setDatabaseId(line.databaseId())
        .setTableId(line.tableId())
        .setTxnId(ManifestFormat.checkId("txn_id", line.txnId()))
        .setLabel(line.label())
        .setCommitted(!unfinishedTxnIds.contains(line.txnId()))
        .build();
  }

  private boolean isImageLine() {
    return !(currentLine instanceof LabelLine || currentLine instanceof EndLine);
  }

  private void readLine() throws IOException {
    checkValid(lines.hasNextValue(), "The file is truncated: it has no end line");
    lineNumber = lines.getParser().currentTokenLocation().getLineNr();
    currentLine = lines.nextValue();
  }

  private interface ReadStep<T> {
    T readValue() throws IOException;
  }

  private <T> T addLocationToErrors(ReadStep<T> step) {
    try {
      return step.readValue();
    } catch (IOException | YardmasterException | IllegalArgumentException e) {
      String message =
          e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage();
      throw new YardmasterException(
          ErrorCode.INVALID_DATA,
          "Invalid manifest %s at line %d: %s".formatted(file, lineNumber, message),
          e);
    }
  }
}
