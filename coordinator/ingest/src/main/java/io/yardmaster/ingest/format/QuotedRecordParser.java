package io.yardmaster.ingest.format;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import io.yardmaster.ingest.format.InputFormat.Quoting;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses a record that contains the {@code enclose} character, with FastCSV.
 *
 * <p>FastCSV implements RFC 4180, which has no escape character and ends a record at any CR or LF.
 * So escape sequences and line breaks are masked with characters that the record lacks, and are
 * restored in each field.
 */
final class QuotedRecordParser {
  private static final char FIRST_MASK = '\uE000';

  private record Field(String text, boolean quoted) {}

  /** {@code character} stands for {@code source}, which within quotes means {@code value}. */
  private record Mask(String character, String source, String value) {}

  private final Quoting quoting;
  private final int maxFieldCount;
  private final Text quote;
  private final CsvReader.CsvReaderBuilder reader;
  private final List<String> maskedSequences = new ArrayList<>(List.of("\r", "\n"));
  private final @Nullable String doubledEscape;

  /** The fields after the first {@code maxFieldCount} are only counted, as null. */
  QuotedRecordParser(String columnSeparator, Quoting quoting, int maxFieldCount) {
    this.maxFieldCount = maxFieldCount;
    this.quoting = quoting;
    quote = Text.of(String.valueOf(quoting.enclose()));
    reader = CsvReader.builder().fieldSeparator(columnSeparator).quoteCharacter(quoting.enclose());
    Character escape = quoting.escape();
    doubledEscape = escape == null ? null : escape.toString().repeat(2);
    if (doubledEscape != null) {
      maskedSequences.add(doubledEscape);
      maskedSequences.add(escape + String.valueOf(quoting.enclose()));
    }
  }

  boolean containsQuote(Text line) {
    return line.indexOf(quote, 0) >= 0;
  }

  /** Returns whether {@code line}, which starts within quotes, ends outside them. */
  boolean closesQuote(String line) throws InvalidRowException {
    return line.indexOf(quoting.enclose()) >= 0
        && parseRecord(quoting.enclose() + line, new ArrayList<>());
  }

  /** Appends the fields to {@code values}. Returns false if the record ends within quotes. */
  boolean parseRecord(String record, List<@Nullable Text> values) throws InvalidRowException {
    List<Mask> masks = chooseMasks(record);
    String masked = record;
    for (Mask mask : masks) {
      masked = masked.replace(mask.source(), mask.character());
    }
    Collector collector = new Collector(maxFieldCount);
    List<Field> fields;
    try {
      // This is the only unmasked LF, so a field that contains it has an unclosed quote.
      fields = reader.allowUnclosedQuote(true).ofSingleCsvRecord(collector, masked + "\n");
    } catch (CsvParseException e) {
      throw new InvalidRowException(
          "a closing quote is followed by more text; check the headers column_separator and"
              + " enclose, and set escape:none if a backslash before a quote is data");
    }
    if (collector.endsWithLineFeed) {
      return false;
    }
    for (Field field : fields) {
      values.add(restoreField(field, masks));
    }
    for (int index = 0; index < collector.excessFieldCount; index++) {
      values.add(null);
    }
    return true;
  }

  private List<Mask> chooseMasks(String record) throws InvalidRowException {
    List<Mask> masks = new ArrayList<>();
    BitSet usedMasks = new BitSet(0);
    for (String sequence : maskedSequences) {
      if (record.contains(sequence)) {
        record.chars().filter(c -> c >= FIRST_MASK).forEach(c -> usedMasks.set(c - FIRST_MASK));
        int maskIndex = usedMasks.nextClearBit(0);
        if (FIRST_MASK + maskIndex > Character.MAX_VALUE) {
          throw new InvalidRowException("the row contains every character from U+E000 to U+FFFF");
        }
        usedMasks.set(maskIndex);
        String character = Character.toString(FIRST_MASK + maskIndex);
        masks.add(new Mask(character, sequence, sequence.substring(sequence.length() - 1)));
      }
    }
    return masks;
  }

  private @Nullable Text restoreField(Field field, List<Mask> masks) throws InvalidRowException {
    String text = field.text();
    for (Mask mask : masks) {
      if (field.quoted()
          && !quoting.explicitEscape()
          && mask.source().equals(doubledEscape)
          && text.contains(mask.character())) {
        throw new InvalidRowException(
            "a quoted field contains \\\\; set the header escape:\\ if that means one backslash,"
                + " or escape:none if it means two");
      }
      text = text.replace(mask.character(), field.quoted() ? mask.value() : mask.source());
    }
    Text value = Text.of(text);
    return !field.quoted() && value.contentEquals(CsvRowReader.NULL_TEXT) ? null : value;
  }

  private static final class Collector extends AbstractBaseCsvCallbackHandler<List<Field>> {
    private final List<Field> fields = new ArrayList<>();
    private final int maxFieldCount;
    int excessFieldCount;
    boolean endsWithLineFeed;

    Collector(int maxFieldCount) {
      this.maxFieldCount = maxFieldCount;
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
      endsWithLineFeed = length > 0 && buffer[offset + length - 1] == '\n';
      if (fields.size() < maxFieldCount) {
        fields.add(new Field(new String(buffer, offset, length), quoted));
      } else {
        excessFieldCount++;
      }
    }

    @Override
    protected List<Field> buildRecord() {
      return fields;
    }
  }
}
