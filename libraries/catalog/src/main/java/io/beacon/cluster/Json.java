package io.beacon.cluster;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.cfg.MapperBuilder;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.LogicalType;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;

/**
 * Converts records to and from JSON with snake_case keys. Only record components are written. Unknown keys are ignored,
 * so that nodes of adjacent releases can exchange documents. Thread safe.
 */
public final class Json {
    @JsonIgnoreProperties(value = "member_name", allowSetters = true)
    private interface AddressMixIn {}

    /** Reads a decimal from a number or a string. Jackson's own reads the string "null" as an absent value. */
    private static final class DecimalDeserializer extends NumberDeserializers.BigDecimalDeserializer {
        private static final long serialVersionUID = 1;

        @Override
        protected boolean _hasTextualNull(String text) {
            return false;
        }
    }

    private interface ValueReader<T> {
        T readValue() throws IOException;
    }

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .addMixIn(Address.class, AddressMixIn.class)
            .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .build();
    private static final JsonMapper STRICT_MAPPER =
            enableStrictReading(MAPPER.rebuild()).build();

    private static final String STRICT_SOURCE_NAME = "invalid JSON";

    private Json() {}

    /** Disables the conversions of Jackson that can change what the author of a document meant. */
    static <B extends MapperBuilder<?, B>> B enableStrictReading(B builder) {
        return builder.enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                .withCoercionConfigDefaults(config -> config.setAcceptBlankAsEmpty(true)
                        .setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
                .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
                .withCoercionConfig(
                        BigDecimal.class,
                        config -> config.setCoercion(CoercionInputShape.String, CoercionAction.TryConvert))
                .addModule(new SimpleModule().addDeserializer(BigDecimal.class, new DecimalDeserializer()))
                // The text of a number is not preserved: in YAML, 2024_01 would become "202401".
                .withCoercionConfig(LogicalType.Textual, config -> config.setCoercion(
                                CoercionInputShape.Boolean, CoercionAction.Fail)
                        .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                        .setCoercion(CoercionInputShape.Float, CoercionAction.Fail));
    }

    public static String formatJson(Object value) {
        return writeValue(MAPPER.writer(), value);
    }

    /** Returns UTF-8. For a large value it needs half the memory of {@link #formatJson}. */
    public static byte[] encodeJson(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("cannot write JSON: type=" + value.getClass(), e);
        }
    }

    public static String formatIndentedJson(Object value) {
        return writeValue(MAPPER.writerWithDefaultPrettyPrinter(), value);
    }

    /** For input that a person wrote: also rejects unknown or repeated keys, trailing text, and values such as 2 for true. */
    public static <T> T parseStrictJson(String json, Class<T> type) {
        JsonNode document;
        try {
            document = STRICT_MAPPER.readTree(json);
        } catch (JsonProcessingException e) {
            throw new ConfigurationException(STRICT_SOURCE_NAME, "", DocumentErrors.describeParseError(e));
        }
        if (!document.isObject()) {
            throw new ConfigurationException(STRICT_SOURCE_NAME, "", "expected a mapping, found " + document);
        }
        rejectNullPrimitives(document, type);
        try {
            return STRICT_MAPPER.treeToValue(document, type);
        } catch (JsonProcessingException e) {
            throw DocumentErrors.describeConversionError(e, document, STRICT_SOURCE_NAME, "");
        }
    }

    /** Throws IllegalArgumentException if json is not a document of that type. */
    public static <T> T parseJson(String json, Class<T> type) {
        return readValue(() -> MAPPER.readValue(json, type), type);
    }

    /** As {@link #parseJson}, for the UTF-8 in bytes from offset on. */
    public static <T> T decodeJson(byte[] bytes, int offset, Class<T> type) {
        return readValue(() -> MAPPER.readValue(bytes, offset, bytes.length - offset, type), type);
    }

    private static <T> T readValue(ValueReader<T> reader, Class<T> type) {
        T value;
        try {
            value = reader.readValue();
        } catch (JsonProcessingException e) {
            String key = e instanceof JsonMappingException mapping
                            && !mapping.getPath().isEmpty()
                    ? mapping.getPath().get(0).getFieldName() + ": "
                    : "";
            throw new IllegalArgumentException(
                    "invalid JSON for " + type.getSimpleName() + ": " + key + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new IllegalArgumentException("invalid JSON for " + type.getSimpleName() + ": " + e.getMessage(), e);
        }
        if (value == null) {
            throw new IllegalArgumentException("invalid JSON for " + type.getSimpleName() + ": the document is null");
        }
        return value;
    }

    /** Jackson reads null as false or 0, so a read_only of null would create a trading key. */
    private static void rejectNullPrimitives(JsonNode document, Class<?> recordType) {
        for (RecordComponent component : recordType.getRecordComponents()) {
            String key = new PropertyNamingStrategies.SnakeCaseStrategy().translate(component.getName());
            if (component.getType().isPrimitive() && document.path(key).isNull()) {
                throw new ConfigurationException(STRICT_SOURCE_NAME, key, "expected a value, found null");
            }
        }
    }

    private static String writeValue(ObjectWriter writer, Object value) {
        try {
            return writer.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("cannot write JSON: type=" + value.getClass(), e);
        }
    }
}
