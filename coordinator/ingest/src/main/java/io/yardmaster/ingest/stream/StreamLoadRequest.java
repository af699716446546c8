package io.yardmaster.ingest.stream;

import io.yardmaster.metadata.MetadataImage;
import java.util.Map;
import java.util.function.Consumer;

/**
 * An authenticated Stream Load whose body may still be arriving.
 *
 * @param headers by lower-case name
 * @param privilegeCheck throws unless the given image lets the user load into the table
 */
public record StreamLoadRequest(
    String database,
    String table,
    String user,
    Map<String, String> headers,
    LoadBody body,
    Consumer<MetadataImage> privilegeCheck) {}
