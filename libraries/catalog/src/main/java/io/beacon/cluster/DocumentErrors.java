package io.beacon.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;

/** Describes Jackson's errors by the keys and values of a JSON or YAML document, without Java's names. */
final class DocumentErrors {
    private static final Set<Class<?>> INTEGER_TYPES = Set.of(int.class, long.class, Integer.class, Long.class);

    private DocumentErrors() {}

    static String describeParseError(JsonProcessingException error) {
        return error instanceof MismatchedInputException
                ? "expected one document"
                : error.getOriginalMessage().strip();
    }

    /** key is the position in its document of the node whose conversion failed. */
    static ConfigurationException describeConversionError(
            JsonProcessingException error, JsonNode node, String sourceName, String key) {
        if (!(error instanceof JsonMappingException mappingError)) {
            return new ConfigurationException(sourceName, key, error.getOriginalMessage());
        }
        String fullKey = key;
        JsonNode value = node;
        for (JsonMappingException.Reference step : mappingError.getPath()) {
            String name = step.getFieldName();
            fullKey = name == null ? fullKey + "[" + step.getIndex() + "]" : joinKeys(fullKey, name);
            value = name == null ? value.path(step.getIndex()) : value.path(name);
        }
        return new ConfigurationException(sourceName, fullKey, describeError(mappingError, value));
    }

    private static String describeError(JsonMappingException error, JsonNode value) {
        if (error instanceof UnrecognizedPropertyException unknown) {
            return describeUnknownKey(unknown.getKnownPropertyIds());
        }
        if (error instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
            String hint = mismatch.getTargetType() == String.class && value.isValueNode() ? "; put it in quotes" : "";
            return "expected " + describeType(mismatch.getTargetType()) + ", found " + value + hint;
        }
        Throwable cause = error.getCause();
        if (cause instanceof JsonProcessingException parseError) {
            return parseError.getOriginalMessage();
        }
        return cause != null && cause.getMessage() != null ? cause.getMessage() : error.getOriginalMessage();
    }

    static String describeUnknownKey(Collection<?> knownKeys) {
        return "unknown key; expected one of "
                + knownKeys.stream().map(Object::toString).sorted().toList();
    }

    private static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        } else if (type == boolean.class || type == Boolean.class) {
            return "true or false";
        } else if (INTEGER_TYPES.contains(type)) {
            return "an integer";
        } else if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
            return "a number";
        } else if (type.isArray() || Collection.class.isAssignableFrom(type)) {
            return "a list";
        }
        return type == String.class ? "a string" : "a mapping";
    }

    static String joinKeys(String parentKey, String name) {
        return parentKey.isEmpty() ? name : parentKey + "." + name;
    }
}
