package io.yardmaster.storagenode.rowset;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.protocol.Column;
import io.yardmaster.storagenode.log.DamagedDataException;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** Interns schemas and layouts for as long as something uses them. Thread-safe. */
public final class Definitions {
  private interface DefinitionParser<T> {
    T parse(ByteString encoding) throws InvalidProtocolBufferException;
  }

  // A key stays reachable through its definition's encoding.
  private final Map<ByteString, WeakReference<ReplicaSchema>> schemas = new WeakHashMap<>();
  private final Map<ByteString, WeakReference<Layout>> layouts = new WeakHashMap<>();

  /** Throws INVALID_ARGUMENT unless {@code encoding} is a valid {@code Schema}. */
  public ReplicaSchema internSchema(ByteString encoding) {
    return intern(schemas, encoding, ReplicaSchema::parse);
  }

  /** Throws INVALID_ARGUMENT if a column is invalid. */
  public Layout internLayout(List<Column> columns, boolean partial) {
    return internLayout(Layout.encode(columns, partial));
  }

  public Layout internLayout(ByteString encoding) {
    return intern(layouts, encoding, Layout::parse);
  }

  private synchronized <T extends Definition> T intern(
      Map<ByteString, WeakReference<T>> definitions,
      ByteString encoding,
      DefinitionParser<T> parser) {
    WeakReference<T> reference = definitions.get(encoding);
    T definition = reference == null ? null : reference.get();
    if (definition == null) {
      try {
        definition = parser.parse(encoding);
      } catch (InvalidProtocolBufferException e) {
        throw new DamagedDataException("Invalid column definitions", e);
      }
      definitions.remove(encoding); // Otherwise the map would keep the previous, unreachable key.
      definitions.put(encoding, new WeakReference<>(definition));
    }
    return definition;
  }
}
