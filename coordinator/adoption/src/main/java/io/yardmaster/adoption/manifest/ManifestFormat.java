package io.yardmaster.adoption.manifest;

import static io.yardmaster.statement.support.Errors.checkValid;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Map;

/** The JSON dialect of manifests, and the checks that all line types share. */
final class ManifestFormat {
  static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_DEFAULT, JsonInclude.Include.ALWAYS))
          .defaultSetterInfo(JsonSetter.Value.construct(Nulls.AS_EMPTY, Nulls.FAIL))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          // An id that went through a double may have been rounded.
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  /** Leaves room for the ids that are allocated after an adoption. */
  private static final long MAX_ID = 1L << 62;

  private ManifestFormat() {}

  @CanIgnoreReturnValue
  static long checkId(String fieldName, long id) {
    checkValid(id > 0 && id <= MAX_ID, "Invalid %s=%d: expected 1 to 2^62", fieldName, id);
    return id;
  }

  /** Returns the object that {@code fieldName} refers to. */
  @CanIgnoreReturnValue
  static <T> T getReferenced(Map<Long, T> objects, String fieldName, long id) {
    T object = objects.get(id);
    checkValid(object != null, "No earlier line defines %s=%d", fieldName, id);
    return requireNonNull(object);
  }
}
