package io.yardmaster.storagenode.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.storagenode.log.DamagedDataException;
import io.yardmaster.storagenode.rowset.Block;
import io.yardmaster.storagenode.rowset.Definition;
import io.yardmaster.storagenode.rowset.Definitions;
import io.yardmaster.storagenode.rowset.Deletion;
import io.yardmaster.storagenode.rowset.Layout;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.rowset.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The inverse of {@link StateEncoder}, for bytes whose checksum has been verified. It can read the
 * output of successive encoders, since a number that is defined again takes its new meaning.
 */
public final class StateDecoder {
  private interface ElementReader<T> {
    T read(CodedInputStream input) throws IOException;
  }

  private final Definitions definitions;
  private final Map<Integer, Definition> definitionsByNumber = new HashMap<>();

  StateDecoder(Definitions definitions) {
    this.definitions = definitions;
  }

  public static List<Rowset> decodeRowsets(byte[] bytes, Definitions definitions) {
    return decodeList(bytes, new StateDecoder(definitions)::readRowset);
  }

  List<Change> decodeChanges(byte[] bytes) {
    return decodeList(bytes, this::readChange);
  }

  private static <T> List<T> decodeList(byte[] bytes, ElementReader<T> reader) {
    try {
      return readList(CodedInputStream.newInstance(bytes), reader);
    } catch (IOException e) {
      throw new DamagedDataException("Cannot decode stored state", e);
    }
  }

  private Change readChange(CodedInputStream input) throws IOException {
    int tag = input.readInt32();
    return switch (tag) {
      case ChangeTags.SET_STORE_ID -> new Change.SetStoreId(input.readBytes());
      case ChangeTags.SET_IDENTITY ->
          new Change.SetIdentity(
              new NodeIdentity(
                  input.readInt64(), input.readInt64(), input.readInt64(), input.readString()));
      case ChangeTags.ADD_REPLICA -> new Change.AddReplica(readReplica(input));
      case ChangeTags.DROP_REPLICA -> new Change.DropReplica(input.readInt64());
      case ChangeTags.STAGE_ROWSET ->
          new Change.StageRowset(input.readInt64(), readStagedRowset(input));
      case ChangeTags.DISCARD_STAGED_ROWSET ->
          new Change.DiscardStagedRowset(input.readInt64(), input.readInt64());
      case ChangeTags.PUBLISH_ROWSET ->
          new Change.PublishRowset(input.readInt64(), input.readInt64(), input.readInt64());
      case ChangeTags.REPLACE_ROWSETS ->
          new Change.ReplaceRowsets(input.readInt64(), readList(input, this::readRowset));
      case ChangeTags.ADD_STALE_ROWSETS ->
          new Change.AddStaleRowsets(input.readInt64(), readStaleRowsets(input));
      case ChangeTags.EXPIRE_STALE_ROWSETS ->
          new Change.ExpireStaleRowsets(input.readInt64(), input.readInt32());
      case ChangeTags.MARK_CORRUPT -> new Change.MarkCorrupt(input.readInt64());
      default -> throw new IOException("Unknown change tag=" + tag);
    };
  }

  private Replica readReplica(CodedInputStream input) throws IOException {
    return new Replica(
        new ReplicaIds(input.readInt64(), input.readInt64(), input.readInt64(), input.readInt64()),
        (ReplicaSchema) readDefinition(input, definitions::internSchema),
        new LiveRowsets(readList(input, this::readRowset)),
        readList(input, this::readStagedRowset),
        readList(input, StateDecoder::readStaleRowsets),
        input.readBool());
  }

  private Rowset readRowset(CodedInputStream input) throws IOException {
    return new Rowset(
        input.readInt64(), input.readInt64(), input.readInt64(), readList(input, this::readPart));
  }

  private StagedRowset readStagedRowset(CodedInputStream input) throws IOException {
    return new StagedRowset(input.readInt64(), input.readInt32(), readList(input, this::readPart));
  }

  private static StaleRowsets readStaleRowsets(CodedInputStream input) throws IOException {
    return new StaleRowsets(
        input.readInt64(),
        input.readInt64(),
        input.readInt64(),
        input.readInt64(),
        input.readInt32(),
        readList(input, CodedInputStream::readInt32).stream()
            .mapToInt(Integer::intValue)
            .toArray());
  }

  private RowsetPart readPart(CodedInputStream input) throws IOException {
    if (input.readBool()) {
      return new Deletion(DeletePredicate.parseFrom(input.readBytes()));
    }
    return new Run(
        (Layout) readDefinition(input, definitions::internLayout),
        readList(input, StateDecoder::readBlock),
        input.readBool());
  }

  private static Block readBlock(CodedInputStream input) throws IOException {
    return new Block(input.readInt64(), input.readInt32(), input.readInt32());
  }

  private Definition readDefinition(
      CodedInputStream input, Function<ByteString, Definition> interner) throws IOException {
    int number = input.readInt32();
    if (input.readBool()) {
      definitionsByNumber.put(number, interner.apply(input.readBytes()));
    }
    return requireNonNull(definitionsByNumber.get(number));
  }

  private static <T> List<T> readList(CodedInputStream input, ElementReader<T> reader)
      throws IOException {
    List<T> elements = new ArrayList<>();
    for (int remaining = input.readInt32(); remaining > 0; remaining--) {
      elements.add(reader.read(input));
    }
    return elements;
  }
}
