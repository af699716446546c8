package io.yardmaster.ingest.stream;

import io.yardmaster.metadata.MetadataImage;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * An authenticated Stream Load whose body may still be arriving.
 *
 * @param headers by lower-case name
 * @param body throws if it is truncated
 * @param expectedBodyBytes estimates the length of the body from what has arrived
 * @param bodyTimeoutSetter told the load's timeout before the body is read
 * @param privilegeCheck throws unless the given image lets the user load into the table
 */
public record StreamLoadRequest(
    String database,
    String table,
    String user,
    Map<String, String> headers,
    InputStream body,
    LongSupplier expectedBodyBytes,
    Consumer<Duration> bodyTimeoutSetter,
    Consumer<MetadataImage> privilegeCheck) {}
