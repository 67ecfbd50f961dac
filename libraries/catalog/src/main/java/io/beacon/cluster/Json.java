package io.beacon.cluster;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;

/**
 * Converts records to and from JSON with snake_case keys. Only record components are written. Unknown keys are ignored,
 * so that nodes of adjacent releases can exchange documents. Thread safe.
 */
public final class Json {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .build();

    private Json() {}

    public static String formatJson(Object value) {
        return writeValue(MAPPER.writer(), value);
    }

    public static String formatIndentedJson(Object value) {
        return writeValue(MAPPER.writerWithDefaultPrettyPrinter(), value);
    }

    /** Throws IllegalArgumentException if json is not a document of that type. */
    public static <T> T parseJson(String json, Class<T> type) {
        return readValue(MAPPER.readerFor(type), json, type);
    }

    /** Also rejects unknown keys and trailing text, for input that a person wrote. */
    public static <T> T parseStrictJson(String json, Class<T> type) {
        ObjectReader reader = MAPPER.readerFor(type)
                .withFeatures(
                        DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                        DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                        DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT);
        return readValue(reader, json, type);
    }

    private static <T> T readValue(ObjectReader reader, String json, Class<T> type) {
        T value;
        try {
            value = reader.readValue(json);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(
                    "invalid JSON for " + type.getSimpleName() + ": " + e.getOriginalMessage(), e);
        }
        if (value == null) {
            throw new IllegalArgumentException("invalid JSON for " + type.getSimpleName() + ": the document is null");
        }
        return value;
    }

    private static String writeValue(ObjectWriter writer, Object value) {
        try {
            return writer.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("cannot write JSON: type=" + value.getClass(), e);
        }
    }
}
